/* An LD_PRELOAD library. The first sync of a file after a write of the text $FAILED_TEXT to it fails. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Atomic ino_t written_inode;
static _Atomic int has_failed;

static ino_t get_inode(int descriptor) {
    struct stat status;
    return fstat(descriptor, &status) ? -1 : status.st_ino;
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    const char *text = getenv("FAILED_TEXT");
    if (!written_inode && memmem(bytes, length, text, strlen(text))) written_inode = get_inode(descriptor);
    return syscall(SYS_pwrite64, descriptor, bytes, length, offset);
}

int fdatasync(int descriptor) {
    if (get_inode(descriptor) == written_inode && !has_failed) {
        has_failed = 1;
        errno = EIO;
        return -1;
    }
    return syscall(SYS_fdatasync, descriptor);
}
