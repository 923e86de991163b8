/* An LD_PRELOAD library. The page at SECTOR_OFFSET of the file $BAD_FILE is unreadable. As on Linux,
   so is its whole folio, except with O_DIRECT. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { SECTOR_OFFSET = 1 << 20, PAGE_BYTES = 4096, FOLIO_BYTES = 1 << 20 };

ssize_t pread64(int descriptor, void *bytes, size_t length, off64_t offset) {
    char link[64], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    off64_t end = SECTOR_OFFSET + (fcntl(descriptor, F_GETFL) & O_DIRECT ? PAGE_BYTES : FOLIO_BYTES);
    if (offset < end && offset + length > SECTOR_OFFSET && readlink(link, path, sizeof path - 1) > 0 &&
        !strcmp(path, getenv("BAD_FILE"))) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, descriptor, bytes, length, offset);
}
