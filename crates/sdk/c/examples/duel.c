/* A duel from start to ruling. The first seat to pull the rope 60 times wins.
 *
 *   duel play PASS_JSON    plays, and reports the true winner
 *   duel cheat PASS_JSON   never pulls, and claims to have won
 *   duel show FILE         shows a replay, and seeks in it
 *   duel rule FILE         checks the game against a replay from `?version=2`, and says who lied */

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "ironfield.h"

/* The rules. A world is the number of pulls of each seat. */

enum { SEATS = 2, GOAL = 60, WIN_BYTES = 10 };
static const uint8_t WINS[SEATS][WIN_BYTES + 1] = {"seat 0 won", "seat 1 won"};

static int winner(const uint8_t *pulls) { return pulls[0] == GOAL ? 0 : pulls[1] == GOAL ? 1 : -1; }

static void *begin(void *context, const IronfieldSpec *spec) {
    (void)context, (void)spec;
    return calloc(SEATS, 1);
}

static void apply(uint8_t *pulls, const IronfieldItem *items, size_t count) {
    for (const IronfieldItem *item = items; item < items + count; item++)
        if (item->kind == IRONFIELD_ITEM_KIND_INPUT && item->seat < SEATS && winner(pulls) < 0) pulls[item->seat]++;
}

static void step(void *world, const IronfieldRequest *turn) { apply(world, turn->items, turn->item_count); }

static uint64_t hash(void *world) {
    const uint8_t *pulls = world;
    return (uint64_t)pulls[0] << 8 | pulls[1];
}

static void save(void *world, IronfieldBuffer *state) { ironfield_write(state, world, SEATS); }

static void *load(void *context, const uint8_t *state, size_t len) {
    void *world = len == SEATS ? begin(context, NULL) : NULL;
    return world ? memcpy(world, state, len) : NULL;
}

static bool outcome(void *world, IronfieldBuffer *bytes) {
    if (winner(world) >= 0) ironfield_write(bytes, WINS[winner(world)], WIN_BYTES);
    return winner(world) >= 0;
}

static const IronfieldGame GAME = {
    .begin = begin, .step = step, .hash = hash, .save = save, .load = load, .outcome = outcome, .destroy = free};

static int fail(void) { return fprintf(stderr, "%s\n", ironfield_error()), 1; }

/* A match and a replay change the world with the same requests. */
static void advance(uint8_t *world, const IronfieldRequest *request) {
    if (request->kind == IRONFIELD_REQUEST_KIND_BEGIN) memset(world, 0, SEATS);
    if (request->kind == IRONFIELD_REQUEST_KIND_RESTORE && request->len == SEATS) memcpy(world, request->bytes, SEATS);
    if (request->kind == IRONFIELD_REQUEST_KIND_PLAY) step(world, request);
}

static void answer(IronfieldClient *client, uint8_t *world, const IronfieldRequest *request, bool cheats) {
    int claimed = cheats ? ironfield_status(client).seat == 1 : winner(world);
    if (request->kind == IRONFIELD_REQUEST_KIND_RESTORE) ironfield_restored(client, request->len == SEATS, hash(world));
    else if (request->kind == IRONFIELD_REQUEST_KIND_HASH) ironfield_report(client, request->turn, hash(world));
    else if (request->kind == IRONFIELD_REQUEST_KIND_SAVE) ironfield_save(client, request->turn, hash(world), world, SEATS);
    else if (winner(world) >= 0) ironfield_finish_with(client, WINS[claimed], WIN_BYTES);
    else if (!cheats) ironfield_send(client, (uint8_t[]){1}, 1, NULL);
}

static int play(const char *pass, bool cheats) {
    IronfieldClient *client = ironfield_connect(pass, NULL);
    if (!client) return fail();
    /* A real game would draw `shown`, which has this player's pulls before they are saved. */
    uint8_t world[SEATS] = {0}, shown[SEATS] = {0};
    int status = 0, ahead_max = 0;
    while (!ironfield_status(client).over) {
        ironfield_wait(client, 16);
        for (IronfieldRequest request; ironfield_next_request(client, &request);) {
            advance(world, &request);
            answer(client, world, &request, cheats);
        }
        for (IronfieldGuess guess; ironfield_next_guess(client, &guess);) {
            if (guess.kind == IRONFIELD_GUESS_KIND_ROLL_BACK) memcpy(shown, world, SEATS);
            else apply(shown, guess.items, guess.item_count);
        }
        int ahead = shown[0] + shown[1] - world[0] - world[1];
        if (ahead > ahead_max) ahead_max = ahead;
    }
    for (IronfieldNotice notice; ironfield_next_notice(client, &notice);)
        if (notice.kind == IRONFIELD_NOTICE_KIND_FAILED) status = fail();
    uint64_t final_hash;
    if (ironfield_final_hash(client, &final_hash)) printf("final hash %016" PRIx64 "\n", final_hash);
    printf("shown %016" PRIx64 ", which was %s ahead\n", hash(shown), ahead_max ? "sometimes" : "never");
    ironfield_close(client);
    return status;
}

static int show(IronfieldReplay *replay) {
    IronfieldReplayInfo info = ironfield_replay_info(replay);
    uint8_t world[SEATS] = {0};
    /* An engine would raise the number of turns on every frame, or take it from a slider. */
    uint32_t stops[] = {info.turn_count / 2, info.turn_count, info.turn_count / 2};
    for (int at = 0; at < 3; at++) {
        for (IronfieldRequest request; ironfield_replay_next_request(replay, stops[at], &request);) {
            advance(world, &request);
            if (request.kind == IRONFIELD_REQUEST_KIND_SAVE) ironfield_replay_save(replay, request.turn, world, SEATS);
        }
        printf("%s after %" PRIu32 " turns: %d to %d\n", info.label, stops[at], world[0], world[1]);
    }
    return 0;
}

static int rule(IronfieldReplay *replay) {
    IronfieldDeterminism checked = ironfield_check_determinism(replay, &GAME);
    if (checked.kind != IRONFIELD_DETERMINISM_KIND_DETERMINISTIC) return fail();
    printf("final hash %016" PRIx64 "\n", checked.final_hash);

    IronfieldRuling *ruling = ironfield_adjudicate(replay, &GAME, false);
    if (!ruling) return fail();
    if (ruling->outcome) printf("%.*s\n", (int)ruling->outcome_len, ruling->outcome);
    if (ruling->resume) printf("resume from turn %" PRIu32 "\n", ruling->resume_from);
    for (uint8_t seat = 0; seat < ironfield_replay_info(replay).spec.seats; seat++) {
        if (ironfield_has_seat(&ruling->honest, seat)) printf("seat %d was honest\n", seat);
        if (ironfield_has_seat(&ruling->dishonest, seat)) printf("seat %d lied\n", seat);
        if (ironfield_has_seat(&ruling->forfeits, seat)) printf("seat %d forfeits\n", seat);
    }
    ironfield_free_ruling(ruling);
    return 0;
}

static int with_replay(const char *path, int (*use)(IronfieldReplay *)) {
    FILE *file = fopen(path, "rb");
    long len = file && fseek(file, 0, SEEK_END) == 0 ? ftell(file) : -1;
    uint8_t *bytes = len < 0 ? NULL : malloc((size_t)len + 1);
    if (!bytes) return perror(path), 1;
    rewind(file);
    IronfieldReplay *replay = ironfield_open_replay(bytes, fread(bytes, 1, (size_t)len, file), 0);
    fclose(file);
    free(bytes);
    int status = replay ? use(replay) : fail();
    ironfield_close_replay(replay);
    return status;
}

int main(int argc, char **argv) {
    const char *command = argc == 3 ? argv[1] : "";
    if (strcmp(command, "play") == 0) return play(argv[2], false);
    if (strcmp(command, "cheat") == 0) return play(argv[2], true);
    if (strcmp(command, "show") == 0) return with_replay(argv[2], show);
    if (strcmp(command, "rule") == 0) return with_replay(argv[2], rule);
    return fprintf(stderr, "usage: duel play|cheat PASS_JSON, or duel show|rule FILE\n"), 2;
}
