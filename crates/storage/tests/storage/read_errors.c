/* Makes reads of one page fail with EIO. The link $BAD_PAGE says which: "INODE OFFSET IS_TRANSIENT". */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails(int file, long offset, long count) {
    char text[80] = "";
    long inode, bad, is_transient;
    struct stat facts;
    if (readlink(getenv("BAD_PAGE"), text, sizeof text - 1) < 0) return 0;
    if (sscanf(text, "%ld %ld %ld", &inode, &bad, &is_transient) != 3) return 0;
    if (fstat(file, &facts) || facts.st_ino != inode || offset + count <= bad || offset >= bad + 4096) return 0;
    if (is_transient) unlink(getenv("BAD_PAGE"));
    errno = EIO;
    return 1;
}

ssize_t read(int file, void *into, size_t count) {
    return fails(file, lseek(file, 0, SEEK_CUR), count) ? -1 : syscall(SYS_read, file, into, count);
}

ssize_t pread64(int file, void *into, size_t count, off64_t offset) {
    return fails(file, offset, count) ? -1 : syscall(SYS_pread64, file, into, count, offset);
}
