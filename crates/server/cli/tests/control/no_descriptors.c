// The system has no descriptor for a socket while the file `shortage` exists, once a host has made its data directory.
#define _GNU_SOURCE
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

int socket(int domain, int type, int protocol) {
    if (access("shortage", F_OK) == 0 && access("data-1", F_OK) == 0) {
        errno = ENFILE;
        return -1;
    }
    return (int)syscall(SYS_socket, domain, type, protocol);
}
