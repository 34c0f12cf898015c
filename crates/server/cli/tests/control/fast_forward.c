/* Preloaded into a server, this puts both its wall clock and its monotonic clock ahead by the number of seconds in the
 * file `seconds-ahead`, which a test may raise while the server runs. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdint.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>

static int64_t seconds_ahead(void) {
    static const int64_t *shared;
    if (!shared) shared = mmap(NULL, sizeof *shared, PROT_READ, MAP_SHARED, open("seconds-ahead", O_RDONLY), 0);
    return __atomic_load_n(shared, __ATOMIC_RELAXED);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*next)(clockid_t, struct timespec *);
    if (!next) next = dlsym(RTLD_NEXT, "clock_gettime");
    if (next(clock, time)) return -1;
    if (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME) time->tv_sec += seconds_ahead();
    return 0;
}

/* A store dates an object by its file, which it renames into place. The kernel would date that by its own clock. */
int rename(const char *from, const char *to) {
    static int (*next)(const char *, const char *);
    if (!next) next = dlsym(RTLD_NEXT, "rename");
    struct timespec times[2];
    clock_gettime(CLOCK_REALTIME, &times[0]);
    times[1] = times[0];
    utimensat(AT_FDCWD, from, times, 0);
    return next(from, to);
}

/* Rust's timed waits give the kernel a time of day, which must be by the kernel's own clock. */
long syscall(long call, long word, long operation, long value, const struct timespec *until, long other, long mask) {
    static long (*next)(long, ...);
    if (!next) next = dlsym(RTLD_NEXT, "syscall");
    struct timespec by_kernel;
    if (call == SYS_futex && ((int)operation & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && until) {
        time_t seconds = until->tv_sec - seconds_ahead();
        by_kernel = (struct timespec){seconds < 0 ? 0 : seconds, until->tv_nsec};
        until = &by_kernel;
    }
    return next(call, word, operation, value, until, other, mask);
}
