/* LD_PRELOAD library: kills the process before call number KILL_AT_CALL of these functions, in any thread. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/types.h>

static _Atomic long call_count;

#define WRAP(result, name, parameters, arguments)                         \
    result name parameters {                                              \
        if (++call_count >= atol(getenv("KILL_AT_CALL"))) raise(SIGKILL); \
        result(*function) parameters = dlsym(RTLD_NEXT, #name);           \
        return function arguments;                                        \
    }

WRAP(int, fsync, (int descriptor), (descriptor))
WRAP(int, fdatasync, (int descriptor), (descriptor))
WRAP(int, rename, (const char *source, const char *destination), (source, destination))
WRAP(int, unlink, (const char *path), (path))
WRAP(int, ftruncate64, (int descriptor, off64_t length), (descriptor, length))
WRAP(ssize_t, pwrite64, (int descriptor, const void *bytes, size_t length, off64_t offset),
     (descriptor, bytes, length, offset))
