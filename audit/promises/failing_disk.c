/* A failing disk, for LD_PRELOAD. $DISK_RULES names a file that is read again at every call. Each line is
 *
 *     CALL PART_OF_PATH HOW FROM_OFFSET PER_MILLE
 *
 * CALL is open, read, write, sync, rename, unlink, mkdir, list or stat; or "all".
 * HOW is "fail", for EIO, or "hang", which holds the call until the rule is taken away.
 * A read or write at an offset is hit only if it reaches beyond FROM_OFFSET.
 * The first hit makes the file $DISK_RULES.hit, so that a script can tell that its fault was met. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define NO_OFFSET (1LL << 60)

enum effect { NONE, FAIL, HANG };

static bool covers(const char *wanted, const char *call) {
    return !strcmp(wanted, "all") || !strcmp(wanted, call);
}

static void note_hit(const char *rules_path) {
    char path[4096];
    snprintf(path, sizeof path, "%s.hit", rules_path);
    syscall(SYS_close, syscall(SYS_openat, AT_FDCWD, path, O_CREAT | O_WRONLY | O_CLOEXEC, 0600));
}

/* What the rules say about a call on `path`, or on `fd` if there is no path. */
static enum effect look_up(const char *call, const char *path, int fd, off_t end) {
    char rules[8192], link[64], found[4096];
    const char *rules_path = getenv("DISK_RULES");
    int file = rules_path ? syscall(SYS_openat, AT_FDCWD, rules_path, O_RDONLY | O_CLOEXEC) : -1;
    if (file < 0) return NONE;
    ssize_t size = syscall(SYS_read, file, rules, sizeof rules - 1);
    syscall(SYS_close, file);
    if (size <= 0) return NONE;
    rules[size] = 0;
    if (!path) {
        snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
        ssize_t length = readlink(link, found, sizeof found - 1);
        if (length <= 0) return NONE;
        found[length] = 0;
        path = found;
    }
    for (char *rest, *line = strtok_r(rules, "\n", &rest); line; line = strtok_r(NULL, "\n", &rest)) {
        char wanted[32], part[1024], how[8];
        long long from;
        unsigned per_mille, dice;
        if (sscanf(line, "%31s %1023s %7s %lld %u", wanted, part, how, &from, &per_mille) != 5) continue;
        if (!strstr(path, part) || end <= from || !covers(wanted, call)) continue;
        if (getrandom(&dice, sizeof dice, 0) < 0 || dice % 1000 >= per_mille) continue;
        note_hit(rules_path);
        return strcmp(how, "hang") ? FAIL : HANG;
    }
    return NONE;
}

/* Waits out a hang. Returns whether the call must fail, and then sets errno. */
static bool fails(const char *call, const char *path, int fd, off_t end) {
    int before = errno;
    enum effect effect;
    while ((effect = look_up(call, path, fd, end)) == HANG) usleep(100000);
    errno = effect == FAIL ? EIO : before;
    return effect == FAIL;
}

static bool fails_at(const char *call, const char *path) { return fails(call, path, -1, NO_OFFSET); }
static bool fails_on(const char *call, int fd) { return fails(call, NULL, fd, NO_OFFSET); }

int open64(const char *path, int flags, ...) {
    va_list more;
    va_start(more, flags);
    int mode = va_arg(more, int);
    va_end(more);
    return fails_at("open", path) ? -1 : syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

ssize_t read(int fd, void *to, size_t size) { return fails_on("read", fd) ? -1 : syscall(SYS_read, fd, to, size); }

ssize_t pread64(int fd, void *to, size_t size, off64_t at) {
    return fails("read", NULL, fd, at + size) ? -1 : syscall(SYS_pread64, fd, to, size, at);
}

ssize_t write(int fd, const void *from, size_t size) {
    return fails_on("write", fd) ? -1 : syscall(SYS_write, fd, from, size);
}

ssize_t pwrite64(int fd, const void *from, size_t size, off64_t at) {
    return fails("write", NULL, fd, at + size) ? -1 : syscall(SYS_pwrite64, fd, from, size, at);
}

int fsync(int fd) { return fails_on("sync", fd) ? -1 : syscall(SYS_fsync, fd); }

int fdatasync(int fd) { return fails_on("sync", fd) ? -1 : syscall(SYS_fdatasync, fd); }

int rename(const char *from, const char *to) {
    return fails_at("rename", to) ? -1 : syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
}

int unlink(const char *path) { return fails_at("unlink", path) ? -1 : syscall(SYS_unlinkat, AT_FDCWD, path, 0); }

int mkdir(const char *path, mode_t mode) {
    return fails_at("mkdir", path) ? -1 : syscall(SYS_mkdirat, AT_FDCWD, path, mode);
}

DIR *opendir(const char *path) {
    DIR *(*real)(const char *) = dlsym(RTLD_NEXT, "opendir");
    return fails_at("list", path) ? NULL : real(path);
}

int statx(int dir, const char *path, int flags, unsigned mask, struct statx *about) {
    /* Rust passes a null path to learn whether the call exists, though the header forbids that. */
    const char *volatile name = path;
    bool is_bad = fails("stat", name && *name ? name : NULL, dir, NO_OFFSET);
    return is_bad ? -1 : syscall(SYS_statx, dir, path, flags, mask, about);
}
