// Gives release 0.4.0 a slow disk: adds the milliseconds in the file $DISK_DELAY_DIRECTORY/PID to each sync.
// Build: cc -shared -fPIC -o slow-sync.so slow-sync.c. See add-disk-delay.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

#define STEP_MILLIS 10

static int read_delay_millis(void) {
    char path[4096];
    int delay_millis = 0;
    snprintf(path, sizeof path, "%s/%d", getenv("DISK_DELAY_DIRECTORY"), getpid());
    FILE *file = fopen(path, "r");
    if (file) {
        if (fscanf(file, "%d", &delay_millis) != 1) delay_millis = 0;
        fclose(file);
    }
    return delay_millis;
}

static int call_after_delay(long number, int descriptor) {
    for (int millis = 0; millis < read_delay_millis(); millis += STEP_MILLIS) usleep(STEP_MILLIS * 1000);
    return syscall(number, descriptor);
}

int fsync(int descriptor) { return call_after_delay(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return call_after_delay(SYS_fdatasync, descriptor); }
