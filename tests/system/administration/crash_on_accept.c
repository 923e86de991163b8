/* An LD_PRELOAD library. It ends a node just before it stores an accepted membership proposal.
   That record has two layouts, and so $NODE_URL twice; the record of a promise has one. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has_prefix(const char *bytes, size_t length, const char *prefix) {
    return length >= strlen(prefix) && !memcmp(bytes, prefix, strlen(prefix));
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    const char *url = getenv("NODE_URL");
    int url_count = 0;
    for (size_t index = 0; index < length; index++) {
        const char *suffix = (const char *)bytes + index;
        if (has_prefix(suffix, length - index, "membership.")) url_count = 0;
        if (has_prefix(suffix, length - index, url) && ++url_count == 2) _exit(1);
    }
    return syscall(SYS_pwrite64, descriptor, bytes, length, offset);
}
