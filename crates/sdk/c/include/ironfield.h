/* Ironfield's SDK for C and for game engines. Link with libironfield_c.
 * Generated: BLESS=1 cargo test -p ironfield-client-c
 *
 * Call ironfield_next_duty every frame until it returns false, and do what each duty says.
 * Only ironfield_wait blocks. Nothing calls back. A client may move between threads, but only one
 * may use it at a time. Bytes that you pass in are copied. Hashes are any 64 bits that you like.
 * examples/play.c is a whole game. */

#ifndef IRONFIELD_H
#define IRONFIELD_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

typedef enum IronfieldDutyKind {
  // Make the world from `seats`, `seed` and the match's setup, which is in `bytes`.
  // It may come again, as may `RESTORE`: it then replaces the world.
  IRONFIELD_DUTY_KIND_BEGIN,
  // Load the world from `bytes`, and answer with `ironfield_restored`.
  IRONFIELD_DUTY_KIND_RESTORE,
  // Apply `items` in order, and advance the world by one turn.
  IRONFIELD_DUTY_KIND_PLAY,
  // Answer with `ironfield_report`.
  IRONFIELD_DUTY_KIND_HASH,
  // Answer with `ironfield_save`. Equal worlds must give equal bytes.
  IRONFIELD_DUTY_KIND_SAVE,
} IronfieldDutyKind;

typedef enum IronfieldItemKind {
  // `seat` sent `payload`, which may be any bytes at all. `number` is its sequence number.
  IRONFIELD_ITEM_KIND_INPUT,
  // Play begins with `seats` in.
  IRONFIELD_ITEM_KIND_STARTED,
  // `seat` is in, late or again.
  IRONFIELD_ITEM_KIND_JOINED,
  // `seat` has gone for good.
  IRONFIELD_ITEM_KIND_LEFT,
  // `seat` has been away for too long. It may come back.
  IRONFIELD_ITEM_KIND_DROPPED,
  // `seats` are now away or far behind.
  IRONFIELD_ITEM_KIND_LAGGING,
  // `seats` now ask for a pause.
  IRONFIELD_ITEM_KIND_PAUSE_ASKED,
  IRONFIELD_ITEM_KIND_PAUSED,
  IRONFIELD_ITEM_KIND_RESUMED,
  // A `SAVE` duty follows, if one is wanted.
  IRONFIELD_ITEM_KIND_SNAPSHOT_DUE,
  // Hashes after turn `number` differ. `seats` are outside the majority, if there is one.
  IRONFIELD_ITEM_KIND_DIVERGED,
  // No later turn has inputs. `number` is 0 if the matchmaker ended the match, 1 if its players
  // did, and 2 if it was abandoned.
  IRONFIELD_ITEM_KIND_ENDING,
  IRONFIELD_ITEM_KIND_ENDED,
} IronfieldItemKind;

typedef enum IronfieldNoticeKind {
  // `number` is the edge's node.
  IRONFIELD_NOTICE_KIND_CONNECTED,
  // The connection closed, went silent, or is slow to come about. The search for one goes on.
  IRONFIELD_NOTICE_KIND_INTERRUPTED,
  // The game has played every turn that the match had when it joined.
  IRONFIELD_NOTICE_KIND_CAUGHT_UP,
  // A turn that holds input `number` has arrived.
  IRONFIELD_NOTICE_KIND_INPUT_SAVED,
  // One copy of input `number` was refused. It is still to be saved or lost.
  IRONFIELD_NOTICE_KIND_INPUT_REFUSED,
  // Input `number` will be in no turn.
  IRONFIELD_NOTICE_KIND_INPUT_LOST,
  // The snapshot of turn `number` was wrong. The client is falling back.
  IRONFIELD_NOTICE_KIND_SNAPSHOT_REJECTED,
  // The state after turn `number` is too large to be a snapshot.
  IRONFIELD_NOTICE_KIND_STATE_TOO_LARGE,
  // This game's hash after turn `number` differs from a player's, and is not that of a
  // majority. In a duel or an even split there is no majority, so every player is told.
  IRONFIELD_NOTICE_KIND_OUT_OF_SYNC,
  // The last turn has been played, or this client has left.
  IRONFIELD_NOTICE_KIND_ENDED,
  // The client has stopped trying, and `ironfield_error` says why.
  IRONFIELD_NOTICE_KIND_FAILED,
} IronfieldNoticeKind;

typedef enum IronfieldSend {
  // It lands in one turn at most, after all earlier ones, whatever fails.
  IRONFIELD_SEND_QUEUED,
  // Wait for the first `CONNECTED` notice.
  IRONFIELD_SEND_NOT_JOINED,
  IRONFIELD_SEND_SPECTATOR,
  // Over 1,024 bytes.
  IRONFIELD_SEND_TOO_LARGE,
  // Too many inputs are waiting for a turn.
  IRONFIELD_SEND_BACKLOG,
  IRONFIELD_SEND_OVER,
} IronfieldSend;

typedef struct IronfieldClient IronfieldClient;

// All zeros is the default.
typedef struct IronfieldOptions {
  // "tcp", "tls", "websocket" or "udp". Null: TLS where an edge offers it, and otherwise TCP.
  const char *transport;
  // The text of the cluster's trust.pem. Null: the public authorities that browsers believe.
  const char *trust_pem;
  // Hand over each turn as it arrives, however unevenly.
  bool no_jitter_buffer;
  // Play the whole log, and ask for no snapshot.
  bool from_seed;
} IronfieldOptions;

// Fields that its kind does not name are 0.
typedef struct IronfieldItem {
  enum IronfieldItemKind kind;
  uint8_t seat;
  // Bit n stands for seat n.
  uint8_t seats;
  uint32_t number;
  const uint8_t *payload;
  size_t len;
} IronfieldItem;

// Its pointers are good until the next `ironfield_next_duty` or `ironfield_close`.
typedef struct IronfieldDuty {
  enum IronfieldDutyKind kind;
  uint32_t turn;
  uint64_t seed;
  uint8_t seats;
  uint8_t turn_hz;
  // Not ended by a zero.
  const uint8_t *bytes;
  size_t len;
  const struct IronfieldItem *items;
  size_t item_count;
} IronfieldDuty;

typedef struct IronfieldNotice {
  enum IronfieldNoticeKind kind;
  uint32_t number;
} IronfieldNotice;

typedef struct IronfieldStatus {
  // -1 for a spectator.
  int32_t seat;
  // How many turns the match is known to have, and how many the game has played.
  uint32_t head;
  uint32_t played;
  uint32_t round_trip_ms;
  uint32_t jitter_ms;
  uint32_t reconnects;
  uint32_t inputs_waiting;
  // Bit n is set if seat n is away or far behind.
  uint8_t lagging;
  bool connected;
  // It has ended or failed.
  bool over;
} IronfieldStatus;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Starts joining a match, with a pass as the HTTP API gave it. `options` may be null.
// Returns null if it cannot start, and `ironfield_error` says why.
//
// # Safety
// Every string ends with a zero.
struct IronfieldClient *ironfield_connect(const char *pass_json,
                                          const struct IronfieldOptions *options);

// Hangs up and frees the client, which may be null. The seat can still be rejoined.
//
// # Safety
// The client is not used again.
void ironfield_close(struct IronfieldClient *client);

// The last failure on this thread, as UTF-8. It is good until this thread's next call.
const char *ironfield_error(void);

// Why a connection last failed, or an empty string: the place to look if a client never gets in.
// It is good until this thread's next call.
const char *ironfield_connection_error(const struct IronfieldClient *client);

// Does the network's work, and fills `duty` if there is one. Call it in menus and pauses too.
bool ironfield_next_duty(struct IronfieldClient *client, struct IronfieldDuty *duty);

// Fills `notice` if there is one. A game may ignore them all and still stay in step.
bool ironfield_next_notice(struct IronfieldClient *client, struct IronfieldNotice *notice);

// Sleeps until there may be a duty or a notice, or for `timeout_ms`. For loops with no frames.
void ironfield_wait(struct IronfieldClient *client, uint32_t timeout_ms);

// Sends an input. `seq`, unless it is null, gets the number by which notices will name it.
//
// # Safety
// `payload` points to `len` bytes.
enum IronfieldSend ironfield_send(struct IronfieldClient *client,
                                  const uint8_t *payload,
                                  size_t len,
                                  uint32_t *seq);

// The answer to a `HASH` duty.
void ironfield_report(struct IronfieldClient *client, uint32_t turn, uint64_t hash);

// The answer to a `SAVE` duty.
//
// # Safety
// `state` points to `len` bytes.
void ironfield_save(struct IronfieldClient *client,
                    uint32_t turn,
                    uint64_t hash,
                    const uint8_t *state,
                    size_t len);

// The answer to a `RESTORE` duty: whether the state loaded, and the world's hash if it did.
void ironfield_restored(struct IronfieldClient *client, bool loaded, uint64_t hash);

// Asks for a pause, or for its end. It takes the other players' agreement.
void ironfield_want_pause(struct IronfieldClient *client, bool paused);

// Says that the game is over. The match ends when the other players say so too.
void ironfield_finish(struct IronfieldClient *client);

// Gives up the seat for good, or stops watching. Go on until the client is over.
void ironfield_leave(struct IronfieldClient *client);

// Takes a fresh pass for the same seat or view; a client that has failed tries again.
// Returns false if the pass is not valid.
//
// # Safety
// `pass_json` ends with a zero.
bool ironfield_renew(struct IronfieldClient *client, const char *pass_json);

// Gives the hash that the game reported for the turn that held `ENDING`, or returns false if it has
// not played that turn. This is the hash that the server records in `final_hashes`. A few more
// turns follow it, so the world's hash after the last turn differs in any game with a clock.
bool ironfield_final_hash(const struct IronfieldClient *client, uint64_t *hash);

struct IronfieldStatus ironfield_status(const struct IronfieldClient *client);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* IRONFIELD_H */
