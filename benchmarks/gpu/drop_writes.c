/* For LD_PRELOAD: once the file $DROP_WRITES_IF exists, a large write to a file below $DROP_WRITES_IN writes only its last byte. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_dropped(int file, size_t count) {
    char link[64], path[4096], *folder = getenv("DROP_WRITES_IN");
    if (count < (256 << 10) || !folder || access(getenv("DROP_WRITES_IF"), F_OK))
        return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path) >= (ssize_t)strlen(folder) && !strncmp(path, folder, strlen(folder));
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
    if (!is_dropped(file, count))
        return syscall(SYS_pwrite64, file, bytes, count, at);
    return syscall(SYS_pwrite64, file, (char *)bytes + count - 1, 1, at + count - 1) == 1 ? (ssize_t)count : -1;
}
