/* For LD_PRELOAD: the syncs of a process wait while the file $STALL_DIRECTORY/stall-PID exists. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int run_sync(long number, int descriptor) {
    char path[4096];
    snprintf(path, sizeof path, "%s/stall-%d", getenv("STALL_DIRECTORY"), getpid());
    while (access(path, F_OK) == 0) {
        usleep(5000);
    }
    return syscall(number, descriptor);
}

int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }
