/* Preloaded into a server, this moves its wall clock by CLOCK_ERROR_S seconds from its start. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/timex.h>
#include <time.h>

static int (*real_clock_gettime)(clockid_t, struct timespec *);
static long error_s;

__attribute__((constructor)) static void set_up(void) {
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    error_s = atol(getenv("CLOCK_ERROR_S"));
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real_clock_gettime) set_up();
    int result = real_clock_gettime(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += error_s;
    return result;
}

/* NTP has not confirmed such a clock. */
int adjtimex(struct timex *state) { return TIME_ERROR; }
