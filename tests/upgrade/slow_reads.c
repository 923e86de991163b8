/* LD_PRELOAD library: after FAST_BYTES, preads of `*.large` files take a microsecond per byte. */
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

/* Enough for one checksum of the test's file, which reports its progress at any speed. */
#define FAST_BYTES (21 << 20)

static _Atomic size_t total_bytes;

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    char link[64], path[4096] = {0};
    ssize_t byte_count = syscall(SYS_pread64, descriptor, buffer, length, offset);
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (byte_count > 0 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".large")) {
        if ((total_bytes += byte_count) > FAST_BYTES) usleep(byte_count);
    }
    return byte_count;
}
