// Measures durable overwrites. Usage: sync-cost buffered|direct|aio WRITER_COUNT BYTES DIRECTORY
// Each writer has its own file and one write in flight. The CPU time omits the kernel's worker threads.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { FILE_BYTES = 8 << 20, MAX_SAMPLE_COUNT = 1 << 22, MAX_WRITER_COUNT = 64 };
static const double DURATION_MICROS = 1.5e6;
static const char *method, *directory;
static long write_bytes;
static double samples[MAX_SAMPLE_COUNT];
static _Atomic long sample_count, cpu_micros;
static pthread_barrier_t start_barrier;

static double read_micros(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static int compare_doubles(const void *left, const void *right) {
    return (*(double *)left > *(double *)right) - (*(double *)left < *(double *)right);
}

static void *run_writer(void *unused) {
    int file = open(directory, O_TMPFILE | O_RDWR | O_DSYNC | (strcmp(method, "buffered") ? O_DIRECT : 0), 0600);
    char *buffer = memset(aligned_alloc(4096, FILE_BYTES), 1, FILE_BYTES);
    aio_context_t context = 0;
    if (write(file, buffer, FILE_BYTES) != FILE_BYTES || syscall(SYS_io_setup, 1, &context)) err(1, "setup");
    pthread_barrier_wait(&start_barrier);
    double start_cpu = read_micros(CLOCK_THREAD_CPUTIME_ID), end = read_micros(CLOCK_MONOTONIC) + DURATION_MICROS, start;
    for (long offset = 0; (start = read_micros(CLOCK_MONOTONIC)) < end; offset = (offset + write_bytes) % (FILE_BYTES / 2)) {
        struct iocb request = {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = file, .aio_buf = (long)buffer,
                               .aio_nbytes = write_bytes, .aio_offset = offset}, *requests = &request;
        struct io_event event = {0};
        if (strcmp(method, "aio")) event.res = pwrite(file, buffer, write_bytes, offset);
        else if (syscall(SYS_io_submit, context, 1, &requests) == 1) syscall(SYS_io_getevents, context, 1, 1, &event, NULL);
        if (event.res != write_bytes) err(1, "write");
        samples[sample_count++] = read_micros(CLOCK_MONOTONIC) - start;
    }
    cpu_micros += (long)(read_micros(CLOCK_THREAD_CPUTIME_ID) - start_cpu);
    return unused;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 5 || atoi(arguments[2]) > MAX_WRITER_COUNT) errx(2, "see the first line of the source");
    method = arguments[1], write_bytes = atol(arguments[3]), directory = arguments[4];
    int writer_count = atoi(arguments[2]);
    pthread_t threads[MAX_WRITER_COUNT];
    pthread_barrier_init(&start_barrier, NULL, writer_count);
    for (int i = 0; i < writer_count; i++) pthread_create(&threads[i], NULL, run_writer, NULL);
    for (int i = 0; i < writer_count; i++) pthread_join(threads[i], NULL);
    qsort(samples, sample_count, sizeof(double), compare_doubles);
    printf("%s writers=%d bytes=%ld: %.0f/s p50=%.0f p99=%.0f cpu=%ld us\n", method, writer_count, write_bytes,
           sample_count * 1e6 / DURATION_MICROS, samples[sample_count / 2], samples[sample_count * 99 / 100], cpu_micros / sample_count);
}
