/* Holds each packet that is routed to the TUN device "far" for a while, and then hands it back to the router.
 *
 * Each line "FROM TO MS LOST SIZE" on standard input sets the delay from party FROM, at 10.77.FROM.2, to party TO.
 * That path then loses LOST packets in a thousand at random, and every one of over SIZE bytes, unless SIZE is 0.
 * It prints "up" once the device exists. Packets on one path keep their order unless its delay is shortened. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { DELAY_MS_MAX = 2000, SLOTS = 1 << 16, MTU = 1500, SOURCE_PARTY = 14, DESTINATION_PARTY = 18 };

struct packet {
    struct packet *next;
    int size;
    uint8_t bytes[];
};

/* A wheel, with a queue for each millisecond. */
static struct {
    struct packet *first, *last;
} due[SLOTS];
static struct path {
    unsigned ms, lost_per_mille, size_max;
} paths[256][256];

static uint64_t now_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

static void hold(const uint8_t *bytes, int size) {
    struct path path = paths[bytes[SOURCE_PARTY]][bytes[DESTINATION_PARTY]];
    if (random() % 1000 < path.lost_per_mille || (path.size_max && (unsigned)size > path.size_max)) return;
    struct packet *packet = calloc(1, sizeof *packet + size);
    memcpy(packet->bytes, bytes, packet->size = size);
    int slot = (now_ms() + path.ms) % SLOTS;
    *(due[slot].first ? &due[slot].last->next : &due[slot].first) = packet;
    due[slot].last = packet;
}

static void release(int tun, int slot) {
    for (struct packet *packet; (packet = due[slot].first); free(packet)) {
        due[slot].first = packet->next;
        (void)!write(tun, packet->bytes, packet->size);
    }
}

static void read_setting(void) {
    char line[64];
    unsigned from, to;
    struct path path;
    if (!fgets(line, sizeof line, stdin)) exit(0);
    if (sscanf(line, "%u %u %u %u %u", &from, &to, &path.ms, &path.lost_per_mille, &path.size_max) != 5) exit(2);
    if (from > 255 || to > 255 || path.ms > DELAY_MS_MAX) exit(2);
    paths[from][to] = path;
}

int main(void) {
    struct ifreq device = {.ifr_name = "far", .ifr_flags = IFF_TUN | IFF_NO_PI};
    int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (ioctl(tun, TUNSETIFF, &device)) return perror("cannot make a TUN device"), 2;
    setbuf(stdin, NULL);
    puts("up");
    fflush(stdout);
    for (uint64_t released = now_ms();; usleep(500)) {
        uint8_t bytes[MTU];
        while (poll(&(struct pollfd){.fd = 0, .events = POLLIN}, 1, 0) > 0) read_setting();
        for (int size; (size = read(tun, bytes, sizeof bytes)) > 0;)
            if (size >= 20 && bytes[0] >> 4 == 4) hold(bytes, size);
        uint64_t now = now_ms();
        for (; released < now; released++) release(tun, released % SLOTS);
        release(tun, now % SLOTS);
    }
}
