/* For LD_PRELOAD: a disk that hangs or fails. While the file $SICK_DISK exists, it holds one rule:
 *
 *     CALL PART_OF_PATH ERRNO
 *
 * CALL is "sync", "read" or "list". With an ERRNO of 0, the call hangs until the file is gone. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails(const char *call, int fd) {
    char ruled[8], part[256], link[32], path[4096] = {0};
    for (FILE *rule; (rule = fopen(getenv("SICK_DISK"), "re")); usleep(100000)) {
        int error, fields = fscanf(rule, "%7s %255s %d", ruled, part, &error);
        fclose(rule);
        snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
        if (fields != 3 || strcmp(call, ruled) || readlink(link, path, sizeof path - 1) < 0) return 0;
        if (!strstr(path, part)) return 0;
        if (error) return errno = error;
    }
    return 0;
}

int fsync(int fd) { return fails("sync", fd) ? -1 : syscall(SYS_fsync, fd); }

int fdatasync(int fd) { return fails("sync", fd) ? -1 : syscall(SYS_fdatasync, fd); }

ssize_t pread64(int fd, void *to, size_t size, off64_t at) {
    return fails("read", fd) ? -1 : syscall(SYS_pread64, fd, to, size, at);
}

DIR *opendir(const char *path) {
    int fd = open(path, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (fd < 0 || !fails("list", fd)) return fd < 0 ? NULL : fdopendir(fd);
    close(fd);
    return NULL;
}
