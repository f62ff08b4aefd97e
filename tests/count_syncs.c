// For LD_PRELOAD: appends one byte to the file that SYNC_COUNT names for each fsync or fdatasync.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int counted(long call, int fd) {
    int count = open(getenv("SYNC_COUNT"), O_WRONLY | O_APPEND | O_CLOEXEC);
    if (count >= 0) {
        write(count, ".", 1);
        close(count);
    }
    return syscall(call, fd);
}

int fsync(int fd) { return counted(SYS_fsync, fd); }
int fdatasync(int fd) { return counted(SYS_fdatasync, fd); }
