// Preloaded into a node, this makes the clocks that time leases run at OUTSIDE_CLOCK_PERCENT of the true rate.
// CLOCK_MONOTONIC stays true, because the gateways' logs and the record share it.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>

static const long long SECOND = 1000000000;
static int (*true_gettime)(clockid_t, struct timespec *);
static long long percent;

__attribute__((constructor)) static void prepare(void) {
    true_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    percent = atoll(getenv("OUTSIDE_CLOCK_PERCENT"));
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (clock != CLOCK_BOOTTIME && clock != CLOCK_MONOTONIC_RAW) return true_gettime(clock, time);
    int result = true_gettime(CLOCK_MONOTONIC, time);
    long long bent = (time->tv_sec * SECOND + time->tv_nsec) / 100 * percent;
    *time = (struct timespec){bent / SECOND, bent % SECOND};
    return result;
}
