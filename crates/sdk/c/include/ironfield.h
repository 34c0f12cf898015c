/* Ironfield's SDK for C and C++. Link with libironfield_c.
 * This file is generated. To update it, run: BLESS=1 cargo test -p ironfield-client-c
 *
 * On every frame, call ironfield_next_request until it returns false, and carry out each request.
 * The library never calls back, and only ironfield_wait blocks. It copies any bytes that you pass
 * in. A client may move between threads, but only one thread may use it at a time. A hash is any
 * 64-bit number that your game computes from its state. examples/play.c is a whole game. */

#ifndef IRONFIELD_H
#define IRONFIELD_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// A flag for `ironfield_connect_with_flags`: keep no standby. A standby is a second, idle
// connection to another machine. Without it a failover takes about a second, and the client never
// returns to its first edge.
#define IRONFIELD_NO_STANDBY 1

// A flag for `ironfield_connect_with_flags`: keep this game's own world even once a majority has
// outvoted its hash, instead of loading their snapshot.
#define IRONFIELD_NO_RESYNC 2

// The kinds of thing that a game must do to stay in sync.
typedef enum IronfieldRequestKind {
  // Create the world from `seats`, `seed` and the match's setup, which is in `bytes`. This
  // request or `RESTORE` may come again if a snapshot was wrong, and it then replaces the world.
  IRONFIELD_REQUEST_KIND_BEGIN,
  // Load the world from `bytes`, and answer with `ironfield_restored`.
  IRONFIELD_REQUEST_KIND_RESTORE,
  // Apply `items` in order, and advance the world by one turn.
  IRONFIELD_REQUEST_KIND_PLAY,
  // Answer with `ironfield_report`.
  IRONFIELD_REQUEST_KIND_HASH,
  // Answer with `ironfield_save`. Equal worlds must give equal bytes.
  IRONFIELD_REQUEST_KIND_SAVE,
} IronfieldRequestKind;

// The kinds of input and event that a turn can hold.
typedef enum IronfieldItemKind {
  // `seat` sent `payload`, which may be any bytes at all. `number` is its sequence number.
  IRONFIELD_ITEM_KIND_INPUT,
  // Play begins, with `seats` connected.
  IRONFIELD_ITEM_KIND_STARTED,
  // `seat` has joined late, or has come back after being dropped.
  IRONFIELD_ITEM_KIND_JOINED,
  // The player of `seat` has gone for good.
  IRONFIELD_ITEM_KIND_LEFT,
  // `seat` has been away for too long. It may come back.
  IRONFIELD_ITEM_KIND_DROPPED,
  // `seats` are now away or far behind.
  IRONFIELD_ITEM_KIND_LAGGING,
  // `seats` now ask for a pause.
  IRONFIELD_ITEM_KIND_PAUSE_ASKED,
  // The match is paused.
  IRONFIELD_ITEM_KIND_PAUSED,
  // The pause is over.
  IRONFIELD_ITEM_KIND_RESUMED,
  // A `SAVE` request follows, if this client's state is wanted.
  IRONFIELD_ITEM_KIND_SNAPSHOT_DUE,
  // Hashes after turn `number` differ. `seats` are outside the majority, if there is one.
  IRONFIELD_ITEM_KIND_DIVERGED,
  // No later turn has inputs. `number` is 0 if the matchmaker ended the match, 1 if its players
  // did, and 2 if it was abandoned.
  IRONFIELD_ITEM_KIND_ENDING,
  // This is the match's last turn.
  IRONFIELD_ITEM_KIND_ENDED,
  // The backend has given `seat` to a new player, whom `payload` describes.
  IRONFIELD_ITEM_KIND_ASSIGNED,
  // The backend sent `payload`. No player can forge this.
  IRONFIELD_ITEM_KIND_BACKEND_INPUT,
} IronfieldItemKind;

// The kinds of news that a client has for the game's user interface.
typedef enum IronfieldNoticeKind {
  // The edge with node id `number` has accepted the client.
  IRONFIELD_NOTICE_KIND_CONNECTED,
  // The connection was lost, or cannot be made. The client keeps trying.
  IRONFIELD_NOTICE_KIND_INTERRUPTED,
  // The game has played every turn that the match had when it joined.
  IRONFIELD_NOTICE_KIND_CAUGHT_UP,
  // A turn that holds input `number` has arrived.
  IRONFIELD_NOTICE_KIND_INPUT_SAVED,
  // One copy of input `number` was refused. `INPUT_SAVED` or `INPUT_LOST` will still follow.
  IRONFIELD_NOTICE_KIND_INPUT_REFUSED,
  // Input `number` will be in no turn.
  IRONFIELD_NOTICE_KIND_INPUT_LOST,
  // The snapshot of turn `number` was wrong, so the client uses an older one or the seed.
  IRONFIELD_NOTICE_KIND_SNAPSHOT_REJECTED,
  // The state after turn `number` is too large to be a snapshot.
  IRONFIELD_NOTICE_KIND_STATE_TOO_LARGE,
  // A majority of the seats in play contradicts this game's hash after turn `number`. In a duel
  // or an even split there is no majority, so every player is told once all have reported.
  IRONFIELD_NOTICE_KIND_OUT_OF_SYNC,
  // The last turn has been played, or this client has left.
  IRONFIELD_NOTICE_KIND_ENDED,
  // The client has stopped trying, and `ironfield_error` says why.
  IRONFIELD_NOTICE_KIND_FAILED,
  // The client still has its seat: its rivals came back before `ironfield_leave` reached the room,
  // so this player would have been the quitter. Play on, or leave again.
  IRONFIELD_NOTICE_KIND_LEAVE_REFUSED,
  // The servers may have lost a turn, so the match was cut off, and has no result. `number` turns
  // were kept. `FAILED` follows.
  IRONFIELD_NOTICE_KIND_CUT_OFF,
  // The backend has suspended the match, and can give out passes for a fork that goes on from here.
  // `ENDED` follows.
  IRONFIELD_NOTICE_KIND_SUSPENDED,
  // Follows `OUT_OF_SYNC` if a majority has another hash. Play on: the client will load their world
  // from the next snapshot, usually in 3 s, and then gives `CAUGHT_UP` again.
  IRONFIELD_NOTICE_KIND_RESYNCING,
  // Some seats contradict this game's hash after turn `number`, and others that could back it have
  // yet to report. Play on: `OUT_OF_SYNC` follows only if the game turns out to have no majority.
  IRONFIELD_NOTICE_KIND_DISPUTED,
} IronfieldNoticeKind;

// The result of `ironfield_send`. Only `QUEUED` is a success.
typedef enum IronfieldSend {
  // Whatever fails, the input will appear in at most one turn, after all earlier inputs.
  IRONFIELD_SEND_QUEUED,
  // The match has not been joined yet. Wait for the first `CONNECTED` notice.
  IRONFIELD_SEND_NOT_JOINED,
  // A spectator cannot send inputs.
  IRONFIELD_SEND_SPECTATOR,
  // The input is over 1,024 bytes.
  IRONFIELD_SEND_TOO_LARGE,
  // Too many inputs are waiting for a turn.
  IRONFIELD_SEND_BACKLOG,
  // The match is over for this client.
  IRONFIELD_SEND_OVER,
} IronfieldSend;

// A player's or a spectator's connection to one match. It fails over and resends by itself.
typedef struct IronfieldClient IronfieldClient;

// Settings for `ironfield_connect`. A struct of all zeros gives the defaults.
typedef struct IronfieldOptions {
  // One of "tcp", "tls", "websocket" and "udp". If it is null, the client uses UDP, with TLS
  // as the fallback. UDP needs `trust_pem`. An edge that offers neither is reached over TCP.
  const char *transport;
  // The text of the cluster's trust.pem. If it is null, the public authorities are trusted.
  const char *trust_pem;
  // If true, each turn is handed over as soon as it arrives, instead of at an even pace.
  bool no_jitter_buffer;
  // If true, the client plays every turn from the start instead of loading a snapshot.
  bool from_seed;
} IronfieldOptions;

// A set of seats. Ask `ironfield_has_seat` whether it has one.
typedef struct IronfieldSeats {
  // Bit `n % 8` of byte `n / 8` stands for seat `n`.
  uint8_t bytes[32];
} IronfieldSeats;

// One input or event in a turn. Fields that its kind does not use are 0.
typedef struct IronfieldItem {
  // What this item is.
  enum IronfieldItemKind kind;
  // The seat that it concerns.
  uint8_t seat;
  // The seats that it concerns.
  struct IronfieldSeats seats;
  // A number whose meaning depends on the kind.
  uint32_t number;
  // An input's bytes. The server does not check them, so the game must.
  const uint8_t *payload;
  // The length of `payload`.
  size_t len;
} IronfieldItem;

// Something that the game must do. Its pointers are valid until the next call to
// `ironfield_next_request` or `ironfield_close`.
typedef struct IronfieldRequest {
  // What the game must do.
  enum IronfieldRequestKind kind;
  // The turn to play, or the turn after which the world is hashed, saved or loaded.
  uint32_t turn;
  // The seed for the game's random numbers.
  uint64_t seed;
  // How many players the match has.
  uint8_t seats;
  // How many turns the match has in a second.
  uint8_t turn_hz;
  // The setup for `BEGIN`, the state for `RESTORE`, or the encoded turn for `PLAY`. The bytes
  // are not followed by a zero.
  const uint8_t *bytes;
  // The length of `bytes`.
  size_t len;
  // The turn's inputs and events, for `PLAY`.
  const struct IronfieldItem *items;
  // The length of `items`.
  size_t item_count;
} IronfieldRequest;

// News for the game's user interface.
typedef struct IronfieldNotice {
  // What has happened.
  enum IronfieldNoticeKind kind;
  // A number whose meaning depends on the kind.
  uint32_t number;
} IronfieldNotice;

// A client's state, and measurements for a network display.
typedef struct IronfieldStatus {
  // This client's seat, or -1 for a spectator.
  int32_t seat;
  // How many turns the match is known to have.
  uint32_t head;
  // How many turns the game has played.
  uint32_t played;
  // The round-trip time to the edge.
  uint32_t round_trip_ms;
  // The mean difference between the turn period and the actual gap between two turns.
  uint32_t jitter_ms;
  // How many times the client has connected again since it first joined.
  uint32_t reconnects;
  // How many inputs have been queued and have not come back in a turn yet.
  uint32_t inputs_waiting;
  // The seats that are away or far behind.
  struct IronfieldSeats lagging;
  // Whether the client has a connection to an edge.
  bool connected;
  // Whether the client has ended or failed.
  bool over;
} IronfieldStatus;

// How one seat's player is doing. It is renewed every 5 s.
typedef struct IronfieldSeatStats {
  // The round trip between that player and its edge, or 0 if it is not connected.
  uint32_t ping_ms;
  // How far its game is behind the match. It is 0 for a game that keeps up.
  uint32_t lag_ms;
} IronfieldSeatStats;

// A player's message for this seat. It is in no turn, so it must not change the game's world.
typedef struct IronfieldSignal {
  // The seat that sent it.
  uint8_t from;
  // The message, until the next call to `ironfield_next_signal` or `ironfield_close`.
  const uint8_t *payload;
  // The length of `payload`.
  size_t len;
} IronfieldSignal;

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

// The same as `ironfield_connect`, with further settings. `flags` is 0, or
// `IRONFIELD_NO_STANDBY` and `IRONFIELD_NO_RESYNC` joined with `|`.
//
// # Safety
// Every string ends with a zero.
struct IronfieldClient *ironfield_connect_with_flags(const char *pass_json,
                                                     const struct IronfieldOptions *options,
                                                     uint32_t flags);

// The same as `ironfield_connect_with_flags`, for a game that names its `build`, which may be null.
// If the match names a build, a game of another or of none gets the notice `FAILED` at once.
//
// # Safety
// Every string ends with a zero.
struct IronfieldClient *ironfield_connect_as_build(const char *pass_json,
                                                   const struct IronfieldOptions *options,
                                                   uint32_t flags,
                                                   const char *build);

// Disconnects and frees the client, which may be null. A new client can still rejoin the seat.
//
// # Safety
//
// The client must not be used again.
void ironfield_close(struct IronfieldClient *client);

// Returns the last error on this thread, as UTF-8. It is valid until this thread's next call.
const char *ironfield_error(void);

// Returns why a connection last failed, or an empty string. Look here if a client never joins. The
// string is valid until this thread's next call.
const char *ironfield_connection_error(const struct IronfieldClient *client);

// Does the pending network I/O. If the game has something to do, fills `request` and returns true.
// The client has no thread of its own, so call this in menus and pauses too.
bool ironfield_next_request(struct IronfieldClient *client, struct IronfieldRequest *request);

// Fills `notice` with the oldest unread notice and returns true, if there is one. A game may
// ignore every notice and still stay in sync.
bool ironfield_next_notice(struct IronfieldClient *client, struct IronfieldNotice *notice);

// Blocks until there may be a request or a notice, or for `timeout_ms` at most. It is for programs
// that have no frame loop.
void ironfield_wait(struct IronfieldClient *client, uint32_t timeout_ms);

// Queues an input. Unless `seq` is null, it receives the sequence number that notices will use.
//
// # Safety
//
// `payload` must point to `len` bytes.
enum IronfieldSend ironfield_send(struct IronfieldClient *client,
                                  const uint8_t *payload,
                                  size_t len,
                                  uint32_t *seq);

// Answers a `HASH` request with the world's hash after `turn`.
void ironfield_report(struct IronfieldClient *client, uint32_t turn, uint64_t hash);

// Answers a `SAVE` request with the world's hash and bytes.
//
// # Safety
//
// `state` must point to `len` bytes.
void ironfield_save(struct IronfieldClient *client,
                    uint32_t turn,
                    uint64_t hash,
                    const uint8_t *state,
                    size_t len);

// Answers a `RESTORE` request with whether the state loaded, and the world's hash if it did.
void ironfield_restored(struct IronfieldClient *client, bool loaded, uint64_t hash);

// Votes to pause the match, or to resume it. The other players must agree.
void ironfield_want_pause(struct IronfieldClient *client, bool paused);

// Says that the game is over. The match ends when the other players say so too.
void ironfield_finish(struct IronfieldClient *client);

// Says that the whole game is decided, and how. The match's result shows `outcome`, which may be
// 1,024 bytes long, and whether the other players gave the same bytes. Only the first one counts.
//
// # Safety
//
// `outcome` must point to `len` bytes.
enum IronfieldSend ironfield_finish_with(struct IronfieldClient *client,
                                         const uint8_t *outcome,
                                         size_t len);

// Gives up the seat for good, or stops watching. Keep polling until the status says `over`, or the
// notice `LEAVE_REFUSED` comes.
void ironfield_leave(struct IronfieldClient *client);

// Switches to a new pass for the same seat or spectator. A client that has failed tries again.
// Returns false if the pass is not valid, or is for another match or seat.
//
// # Safety
//
// `pass_json` must end with a zero.
bool ironfield_renew(struct IronfieldClient *client, const char *pass_json);

// Gives the hash that the game reported for the turn that held `ENDING`, or returns false if it has
// not played that turn. This is the hash that the server records in `final_hashes`. A few more
// turns follow it, so the world's hash after the last turn differs in any game with a clock.
bool ironfield_final_hash(const struct IronfieldClient *client, uint64_t *hash);

// Returns whether the client has a standby connection, to use if a turn is late.
bool ironfield_has_standby(const struct IronfieldClient *client);

// Returns the client's current state and measurements.
struct IronfieldStatus ironfield_status(const struct IronfieldClient *client);

// Adds named hashes for the parts of the world that has this `hash`, beside `ironfield_report` or
// `ironfield_save`. This is optional. They are sent only after a divergence, and the HTTP API then names
// the first that differs.
//
// There may be 200 parts, with different names of 1 to 64 bytes of UTF-8. Otherwise it returns false, and
// `ironfield_error` says why.
//
// # Safety
//
// `names` must point to `count` strings that end with a zero, and `hashes` to `count` hashes.
bool ironfield_report_parts(struct IronfieldClient *client,
                            uint32_t turn,
                            uint64_t hash,
                            const char *const *names,
                            const uint64_t *hashes,
                            size_t count);

// Whether `seat` is one of `seats`.
bool ironfield_has_seat(const struct IronfieldSeats *seats, uint8_t seat);

// Returns the ping and lag of a seat, this client's own included. A spectator is told of none.
struct IronfieldSeatStats ironfield_seat_stats(const struct IronfieldClient *client, uint8_t seat);

// Sends up to 256 bytes to the players who now hold some seats, even in a pause or before the start.
// A signal may be lost. The result is `BACKLOG` if this seat has sent over ten a second, and
// `NOT_JOINED` between connections.
//
// # Safety
//
// `seats` must point to `seat_count` seats' numbers, and `payload` to `len` bytes.
enum IronfieldSend ironfield_signal(struct IronfieldClient *client,
                                    const uint8_t *seats,
                                    size_t seat_count,
                                    const uint8_t *payload,
                                    size_t len);

// Fills `signal` with the oldest unread signal and returns true, if there is one.
bool ironfield_next_signal(struct IronfieldClient *client, struct IronfieldSignal *signal);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* IRONFIELD_H */
