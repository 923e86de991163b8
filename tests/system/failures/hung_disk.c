/* An LD_PRELOAD library. While the file $HUNG_DIRECTORY.syncs exists, it blocks every sync below
   $HUNG_DIRECTORY, as a hung device does. While $HUNG_DIRECTORY.writes exists, it blocks every
   write there, as a frozen file system does. $HUNG_DIRECTORY.reads blocks reads above 1 MiB,
   as a hung device does while the page cache holds the catalog. */
#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void wait_while_hung(int descriptor, const char *call_kind) {
    const char *directory = getenv("HUNG_DIRECTORY");
    char link[64], path[PATH_MAX] = "", marker[PATH_MAX];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    snprintf(marker, sizeof marker, "%s.%s", directory, call_kind);
    if (readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, directory, strlen(directory))) {
        while (access(marker, F_OK) == 0) usleep(10000);
    }
}

int fsync(int descriptor) {
    wait_while_hung(descriptor, "syncs");
    return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    wait_while_hung(descriptor, "syncs");
    return syscall(SYS_fdatasync, descriptor);
}

int ftruncate64(int descriptor, off64_t length) {
    wait_while_hung(descriptor, "writes");
    return syscall(SYS_ftruncate, descriptor, length);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    wait_while_hung(descriptor, "writes");
    return syscall(SYS_pwrite64, descriptor, bytes, length, offset);
}

ssize_t pread64(int descriptor, void *bytes, size_t length, off64_t offset) {
    if (length > 1 << 20) wait_while_hung(descriptor, "reads");
    return syscall(SYS_pread64, descriptor, bytes, length, offset);
}
