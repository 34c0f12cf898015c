/* Preloaded into a server, this fails every lookup of a name, as when the name server is down. */
#include <netdb.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    return EAI_AGAIN;
}
