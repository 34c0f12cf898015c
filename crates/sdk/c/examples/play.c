/* A whole game in C: its world is a running hash of every turn and every input.
 *
 *   cargo build --profile sdk -p ironfield-client-c
 *   cc crates/sdk/c/examples/play.c -Icrates/sdk/c/include -Ltarget/sdk -lironfield_c -o play
 *   LD_LIBRARY_PATH=target/sdk ./play PASS_JSON INPUTS [TRANSPORT [TRUST_PEM [--no-standby]]]
 *
 * A player sends INPUTS inputs, one in each turn, and then keeps playing until the match is ended. */

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "ironfield.h"

static uint64_t world;

static void absorb(uint8_t byte) { world = (world ^ byte) * 0x100000001b3; }

static void play(const IronfieldRequest *request) {
    absorb(0xff); /* The world has a clock: it changes even in a turn with no input. */
    for (const IronfieldItem *item = request->items; item < request->items + request->item_count; item++) {
        if (item->kind == IRONFIELD_ITEM_KIND_ASSIGNED) printf("assigned %d %.*s\n", item->seat, (int)item->len, item->payload);
        if (item->kind == IRONFIELD_ITEM_KIND_BACKEND_INPUT) printf("backend %.*s\n", (int)item->len, item->payload);
        if (item->kind != IRONFIELD_ITEM_KIND_INPUT) continue;
        absorb(item->seat);
        for (size_t at = 0; at < item->len; at++) absorb(item->payload[at]);
    }
    printf("turn %" PRIu32 "\n", request->turn);
}

/* Optional: after a divergence, the API names the first part that differs. */
static void report_parts(IronfieldClient *client, uint32_t turn) {
    const char *names[] = {"high half", "low half"};
    uint64_t hashes[] = {world >> 32, (uint32_t)world};
    ironfield_report_parts(client, turn, world, names, hashes, 2);
}

static void perform(IronfieldClient *client, const IronfieldRequest *request) {
    uint8_t state[8];
    switch (request->kind) {
    case IRONFIELD_REQUEST_KIND_BEGIN:
        world = request->seed;
        break;
    case IRONFIELD_REQUEST_KIND_RESTORE:
        for (size_t at = 0; at < request->len; at++) world = world << 8 | request->bytes[at];
        ironfield_restored(client, request->len == sizeof state, world);
        printf("restored %" PRIu32 "\n", request->turn);
        break;
    case IRONFIELD_REQUEST_KIND_PLAY:
        play(request);
        break;
    case IRONFIELD_REQUEST_KIND_HASH:
        ironfield_report(client, request->turn, world);
        report_parts(client, request->turn);
        break;
    case IRONFIELD_REQUEST_KIND_SAVE:
        /* Byte by byte, so that every platform saves the same bytes. */
        for (int at = 0; at < 8; at++) state[at] = (uint8_t)(world >> (56 - 8 * at));
        ironfield_save(client, request->turn, world, state, sizeof state);
        report_parts(client, request->turn);
        break;
    }
}

/* Returns false if the client has failed. */
static bool show(IronfieldClient *client, const IronfieldNotice *notice) {
    uint64_t hash;
    switch (notice->kind) {
    case IRONFIELD_NOTICE_KIND_CONNECTED: printf("connected\n"); break;
    case IRONFIELD_NOTICE_KIND_CAUGHT_UP: ironfield_signal(client, (uint8_t[]){0, 1}, 2, (uint8_t *)"hello", 5); break;
    case IRONFIELD_NOTICE_KIND_INPUT_SAVED: printf("saved %" PRIu32 "\n", notice->number); break;
    case IRONFIELD_NOTICE_KIND_INPUT_LOST: printf("lost %" PRIu32 "\n", notice->number); break;
    case IRONFIELD_NOTICE_KIND_OUT_OF_SYNC: printf("out of sync %" PRIu32 "\n", notice->number); break;
    case IRONFIELD_NOTICE_KIND_ENDED:
        if (ironfield_final_hash(client, &hash)) printf("ended %016" PRIx64 "\n", hash);
        break;
    case IRONFIELD_NOTICE_KIND_FAILED: fprintf(stderr, "%s\n", ironfield_error()); return false;
    default: break;
    }
    return true;
}

int main(int argc, char **argv) {
    if (argc < 3) return fprintf(stderr, "usage: play PASS_JSON INPUTS [TRANSPORT [TRUST_PEM [--no-standby]]]\n"), 2;
    setvbuf(stdout, NULL, _IOLBF, BUFSIZ);
    IronfieldOptions options = {.transport = argc > 3 ? argv[3] : NULL, .trust_pem = argc > 4 ? argv[4] : NULL};
    uint32_t flags = argc > 5 && strcmp(argv[5], "--no-standby") == 0 ? IRONFIELD_NO_STANDBY : 0;
    IronfieldClient *client = ironfield_connect_with_flags(argv[1], &options, flags);
    if (!client) return fprintf(stderr, "%s\n", ironfield_error()), 1;

    int inputs_left = atoi(argv[2]);
    bool ok = true, had_standby = false;
    uint32_t ping_ms = 0;
    while (!ironfield_status(client).over) {
        ironfield_wait(client, 16); /* An engine would draw a frame here. */
        for (IronfieldRequest request; ironfield_next_request(client, &request);) {
            perform(client, &request);
            if (request.kind != IRONFIELD_REQUEST_KIND_PLAY || inputs_left == 0) continue;
            char order[16];
            size_t len = (size_t)snprintf(order, sizeof order, "%d", inputs_left);
            if (ironfield_send(client, (uint8_t *)order, len, NULL) == IRONFIELD_SEND_QUEUED) inputs_left--;
        }
        for (IronfieldNotice notice; ironfield_next_notice(client, &notice);) ok &= show(client, &notice);
        for (IronfieldSignal signal; ironfield_next_signal(client, &signal);)
            printf("signal %d %.*s\n", signal.from, (int)signal.len, signal.payload);
        if (ironfield_has_standby(client) && !had_standby) printf("standby\n");
        had_standby = ironfield_has_standby(client);
        IronfieldSeatStats first = ironfield_seat_stats(client, 0);
        if (first.ping_ms != ping_ms) printf("ping %u lag %u\n", (unsigned)first.ping_ms, (unsigned)first.lag_ms);
        ping_ms = first.ping_ms;
    }
    ironfield_close(client);
    return !ok;
}
