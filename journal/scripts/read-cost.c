// Usage: read-cost FILE QUEUE_DEPTH READ_BYTES
// Reads random blocks of FILE for 2 s with Linux AIO and O_DIRECT. Prints the rate, and the machine's CPU time for a read.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static double get_seconds(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static double get_busy_seconds(void) {
    long user, nice, system, idle, wait, interrupt, soft_interrupt;
    FILE *file = fopen("/proc/stat", "r");
    if (fscanf(file, "cpu %ld %ld %ld %ld %ld %ld %ld", &user, &nice, &system, &idle, &wait, &interrupt, &soft_interrupt) != 7) {
        errx(1, "cannot parse /proc/stat");
    }
    fclose(file);
    return (double) (user + nice + system + interrupt + soft_interrupt) / sysconf(_SC_CLK_TCK);
}

int main(int argument_count, char **arguments) {
    if (argument_count != 4) errx(2, "usage: read-cost FILE QUEUE_DEPTH READ_BYTES");
    int descriptor = open(arguments[1], O_RDONLY | O_DIRECT), depth = atoi(arguments[2]), read_bytes = atoi(arguments[3]);
    aio_context_t context = 0;
    if (descriptor < 0 || syscall(SYS_io_setup, depth, &context) < 0) err(1, "%s", arguments[1]);
    long sector_count = (lseek(descriptor, 0, SEEK_END) - read_bytes) / 512, read_count = 0;
    struct iocb *requests[depth];
    struct io_event events[depth];
    for (int index = 0; index < depth; index++) {
        requests[index] = malloc(sizeof(struct iocb));
        *requests[index] = (struct iocb) {.aio_fildes = descriptor, .aio_buf = (long) valloc(read_bytes), .aio_nbytes = read_bytes};
    }
    double start_seconds = get_seconds(), start_busy_seconds = get_busy_seconds();
    for (int free_count = depth; get_seconds() - start_seconds < 2; read_count += free_count) {
        for (int index = 0; index < free_count; index++) requests[index]->aio_offset = random() % sector_count * 512;
        if (syscall(SYS_io_submit, context, free_count, requests) != free_count) err(1, "io_submit");
        free_count = syscall(SYS_io_getevents, context, (depth + 3) / 4, depth, events, NULL);
        for (int index = 0; index < free_count; index++) {
            if (events[index].res != read_bytes) errx(1, "a read returned %lld", events[index].res);
            requests[index] = (struct iocb *) events[index].obj;
        }
    }
    printf("depth=%d bytes=%d: %ld reads/s, %.1f us\n", depth, read_bytes, read_count / 2,
           (get_busy_seconds() - start_busy_seconds) * 1e6 / read_count);
}
