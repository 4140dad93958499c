// Prints the time of a random load from huge pages, if 1 to 16 independent ones are issued together. Compile with -O2.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>

enum { LOAD_COUNT = 2000000 };

static double read_nanos(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e9 + time.tv_nsec;
}

int main(void) {
    unsigned long state = 1;
    for (long mebibytes = 4; mebibytes <= 1024; mebibytes *= 4) {
        long length = mebibytes << 17;
        long *words = aligned_alloc(2 << 20, length * sizeof(long));
        madvise(words, length * sizeof(long), MADV_HUGEPAGE);
        memset(words, 0, length * sizeof(long));
        printf("%ld MiB:", mebibytes);
        for (int batch_size = 1; batch_size <= 16; batch_size *= 2) {
            double start_nanos = read_nanos();
            for (int batch = 0; batch < LOAD_COUNT / batch_size; batch++) {
                unsigned long sum = 0;
                for (int index = 0; index < batch_size; index++) {
                    state = state * 6364136223846793005UL + 1442695040888963407UL;
                    sum += words[(state >> 30) & (length - 1)];
                }
                state += sum;  // The next batch depends on this one.
            }
            printf("  %d: %.0f ns", batch_size, (read_nanos() - start_nanos) / LOAD_COUNT);
        }
        puts("");
        free(words);
    }
    return state == 0;
}
