/* Ironfield's SDK for C and C++. Link with libironfield_c.
 * This file is generated. To update it, run: BLESS=1 cargo test -p ironfield-client-c
 *
 * On every frame, call ironfield_next_request until it returns false, and carry out each request.
 * Only ironfield_wait blocks. The library copies any bytes that you pass in, and calls back only on
 * the thread that called it. A client or a replay may move between threads, but only one thread may
 * use it at a time. A hash is any 64-bit number that your game computes from its state.
 * examples/play.c is a whole game, and examples/duel.c also shows its replay and rules on it. */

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

// A flag for `ironfield_connect_with_flags`: the client opens no socket, and gives the game its network I/O
// through `ironfield_next_effect`. The options `transport` and `trust_pem` then do nothing.
#define IRONFIELD_OWN_SOCKETS 4

// The fewest seats of a match.
#define IRONFIELD_SEATS_MIN 1

// The most seats of a match.
#define IRONFIELD_SEATS_MAX 250

// The most turns a second.
#define IRONFIELD_TURN_HZ_MAX 60

// The longest input.
#define IRONFIELD_INPUT_BYTES_MAX 1024

// The longest outcome.
#define IRONFIELD_OUTCOME_BYTES_MAX 1024

// The longest setup of a match.
#define IRONFIELD_SETUP_BYTES_MAX 4096

// The longest signal.
#define IRONFIELD_SIGNAL_BYTES_MAX 256

// The most parts of a world.
#define IRONFIELD_PARTS_MAX 200

// The longest name of a part.
#define IRONFIELD_PART_NAME_BYTES_MAX 64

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

// Why a client has failed, or an input was refused.
typedef enum IronfieldReason {
  // This kind of notice has no reason.
  IRONFIELD_REASON_NONE,
  // The match is over.
  IRONFIELD_REASON_ENDED,
  // The edge cannot reach the match.
  IRONFIELD_REASON_UNREACHABLE,
  // The edge has no capacity for the client.
  IRONFIELD_REASON_OVERLOADED,
  // The client was silent, or did not read, for too long.
  IRONFIELD_REASON_TIMED_OUT,
  // A newer connection has the seat.
  IRONFIELD_REASON_DISPLACED,
  // The client broke the protocol.
  IRONFIELD_REASON_MALFORMED,
  // The edge does not speak the client's version.
  IRONFIELD_REASON_BAD_VERSION,
  // The pass is not valid, or has been revoked.
  IRONFIELD_REASON_BAD_TICKET,
  // The pass has expired. Get a new one from the backend, and renew the client with it.
  IRONFIELD_REASON_EXPIRED_TICKET,
  // The match never existed, or has gone to the archive.
  IRONFIELD_REASON_NO_SUCH_MATCH,
  // No edge has a turn `number` that follows from those which this client was given.
  IRONFIELD_REASON_BROKEN_CHAIN,
  // The next turn that the client needs is on no disk of the servers.
  IRONFIELD_REASON_TURNS_LOST,
  // The match was cut off.
  IRONFIELD_REASON_CUT_OFF,
  // The pass has no address to connect to.
  IRONFIELD_REASON_NO_EDGES,
  // The SDK has a bug.
  IRONFIELD_REASON_BUG,
  // The input is over 1,024 bytes.
  IRONFIELD_REASON_TOO_LARGE,
  // The seat has too many inputs that are not yet in a turn.
  IRONFIELD_REASON_WINDOW_FULL,
  // An input with a higher number came first.
  IRONFIELD_REASON_OUT_OF_ORDER,
  // The match needs another build of the game.
  IRONFIELD_REASON_OTHER_BUILD,
} IronfieldReason;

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

// The kinds of thing that a predicting game must do to its shown world.
typedef enum IronfieldGuessKind {
  // Replace the shown world with a copy of the saved one. This always comes first.
  IRONFIELD_GUESS_KIND_ROLL_BACK,
  // Apply `items` to the shown world in order, and advance it by one turn.
  IRONFIELD_GUESS_KIND_PLAY,
} IronfieldGuessKind;

// The kinds of network I/O that a game with sockets of its own does for a client.
typedef enum IronfieldEffectKind {
  // Open a stream to one of the edge's addresses, and report what it receives, or that it has closed.
  IRONFIELD_EFFECT_KIND_DIAL,
  // Send `bytes`. This may follow `DIAL` at once, so queue them until the stream is open.
  IRONFIELD_EFFECT_KIND_SEND,
  // Close the stream.
  IRONFIELD_EFFECT_KIND_CLOSE,
  // For the viewer of a broadcast: make an HTTP GET of `url`, in place of any that is unfinished.
  IRONFIELD_EFFECT_KIND_FETCH,
} IronfieldEffectKind;

// What the check for determinism has found.
typedef enum IronfieldDeterminismKind {
  // The game has passed.
  IRONFIELD_DETERMINISM_KIND_DETERMINISTIC,
  // Two worlds that started from the same seed have different hashes after `turn`.
  IRONFIELD_DETERMINISM_KIND_RUNS_DIFFER,
  // Two worlds with the same hash saved different bytes after `turn`.
  IRONFIELD_DETERMINISM_KIND_BYTES_DIFFER,
  // The state that was saved after `turn` did not load, or loaded to a different hash.
  IRONFIELD_DETERMINISM_KIND_LOAD_DIFFERS,
  // A world that was saved and loaded after turn `saved` has drifted away after `turn`.
  IRONFIELD_DETERMINISM_KIND_STATE_MISSING,
  // The check could not be made, as when the game lacks a function.
  IRONFIELD_DETERMINISM_KIND_NOT_CHECKED,
} IronfieldDeterminismKind;

// Collects the bytes that one of the game's functions gives to `ironfield_write`. It is valid until that function returns.
typedef struct IronfieldBuffer IronfieldBuffer;

// A player's or a spectator's connection to one match. It fails over and resends by itself.
typedef struct IronfieldClient IronfieldClient;

// A match's settings and turns, in memory. The turns are known to be consecutive, and chained to the seed.
typedef struct IronfieldReplay IronfieldReplay;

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

// Something that the game must do. Its pointers are valid until the next request from the same
// client or replay, or until that is closed, or the replay is changed.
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
  // Whether the turn holds the `ENDING` of a match that was suspended, and so is meant to go on as a fork.
  bool suspends;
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

// Something that a predicting game must do to its *shown* world, which is only drawn. Requests are for the *saved* world,
// which alone gives hashes, snapshots and outcomes. Its pointers are valid until the client's next guess, or until that is closed.
typedef struct IronfieldGuess {
  // What the game must do.
  enum IronfieldGuessKind kind;
  // The number of the guessed turn, for `PLAY`.
  uint32_t turn;
  // This player's own inputs in that turn.
  const struct IronfieldItem *items;
  // The length of `items`.
  size_t item_count;
} IronfieldGuess;

// Measurements of prediction, for a network display.
typedef struct IronfieldPredictionStats {
  // How many guessed turns the shown world has played beyond the saved one.
  uint32_t turns_ahead;
  // How many inputs were saved in the turn in which they were first shown.
  uint32_t inputs_on_target;
  // How many were saved in another, so that the player saw their effect jump.
  uint32_t inputs_misplaced;
} IronfieldPredictionStats;

// Network I/O that the game must do. Its pointers are valid until the next call to `ironfield_next_effect` or
// `ironfield_close`. Those that it does not use are null.
typedef struct IronfieldEffect {
  // What the game must do.
  enum IronfieldEffectKind kind;
  // The stream or the HTTP request. A client never uses an id for two.
  uint64_t id;
  // The edge's `host:port` for unencrypted TCP.
  const char *tcp;
  // The edge's `host:port` for TLS.
  const char *tls;
  // The edge's URL for WebSocket, or what to fetch.
  const char *url;
  // What to send.
  const uint8_t *bytes;
  // The length of `bytes`.
  size_t len;
} IronfieldEffect;

// The result of `ironfield_check_determinism`. Fields that its kind does not use are 0.
typedef struct IronfieldDeterminism {
  // What was found. Unless it is `DETERMINISTIC`, `ironfield_error` names the likely causes.
  enum IronfieldDeterminismKind kind;
  // The first turn after which the fault shows.
  uint32_t turn;
  // The turn after which the world was saved and loaded.
  uint32_t saved;
  // The hash after the turn that holds `ENDING`, or after the last turn if none does. Compare it with the server's
  // `final_hashes`, and between platforms.
  uint64_t final_hash;
} IronfieldDeterminism;

// A match's settings. `setup` is valid until the next call that changes their client, or until their replay is closed.
typedef struct IronfieldSpec {
  // How many players the match has.
  uint8_t seats;
  // How many turns close each second.
  uint8_t turn_hz;
  // The seed for the game's random numbers.
  uint64_t seed;
  // The game's own description of the match, as UTF-8. It is not followed by a zero.
  const uint8_t *setup;
  // The length of `setup`.
  size_t setup_len;
  // How many turns behind the players the spectators are kept.
  uint32_t spectator_delay_turns;
  // Players report their state hash after each turn whose number is a multiple of this.
  uint32_t hash_every_turns;
  // How often players are asked to vouch for a snapshot, or 0 for never.
  uint32_t snapshot_every_turns;
  // The largest game state that can be a snapshot.
  uint32_t snapshot_bytes_max;
  // The rate at which a seat's inputs go into turns. Inputs beyond that rate wait, in order.
  uint32_t seat_bytes_per_s;
  // The match starts this long after it was created, even if someone is missing.
  uint32_t start_timeout_s;
  // A seat that has been away this long is dropped. It may still rejoin.
  uint32_t drop_after_s;
  // The match ends once every seat has been away this long.
  uint32_t abandon_after_s;
  // The total time that the players may keep the match paused.
  uint32_t pause_limit_s;
  // The build of the game that the match needs as UTF-8, or null if it names none. It is not followed by a zero.
  const uint8_t *build;
  // The length of `build`.
  size_t build_len;
} IronfieldSpec;

// A deterministic game, for `ironfield_check_determinism` and `ironfield_adjudicate`. Playing a match does not need one.
//
// A world is any pointer of yours but null. Several exist at once, so they must share nothing that changes. No
// function may throw an exception, or use the replay.
typedef struct IronfieldGame {
  // Anything that `begin` and `load` need, such as the game's assets.
  void *context;
  // The name of this build of the game, or null. A ruling on a match that names a build needs the same name.
  const char *build;
  // Creates a world from the match's seed and setup. Returns null if it cannot.
  void *(*begin)(void *context, const struct IronfieldSpec *spec);
  // Advances the world by the turn of a `PLAY` request.
  void (*step)(void *world, const struct IronfieldRequest *turn);
  // Returns the world's hash.
  uint64_t (*hash)(void *world);
  // Serialises the world with `ironfield_write`. Equal worlds must give equal bytes.
  void (*save)(void *world, struct IronfieldBuffer *state);
  // Deserialises a world. Returns null if `save` did not write these bytes. A ruling does not need this.
  void *(*load)(void *context, const uint8_t *state, size_t len);
  // Returns whether the game is decided, and if so writes what players give to `ironfield_finish_with`. Only a
  // ruling needs this.
  bool (*outcome)(void *world, struct IronfieldBuffer *outcome);
  // Frees a world. It may be null.
  void (*destroy)(void *world);
} IronfieldGame;

// The ruling on a player whose seat was assigned to another. Neither answers for the other.
typedef struct IronfieldFormerOccupant {
  // The seat that it had.
  uint8_t seat;
  // The backend's id for it as UTF-8, or null. It is not followed by a zero.
  const uint8_t *player;
  // The length of `player`.
  size_t player_len;
  // Whether it gave a false hash.
  bool dishonest;
  // Whether it loses whatever the outcome is, for the same reasons as a seat does.
  bool forfeits;
} IronfieldFormerOccupant;

// What really happened in a match, and which seats said so.
//
// A seat of which the replay shows no outcome and no hash is neither honest nor dishonest, and nor is one that a false
// snapshot may have misled. The sets are about each seat's last occupant.
typedef struct IronfieldRuling {
  // The true outcome, or null if the match ended before the game was decided.
  const uint8_t *outcome;
  // The length of `outcome`.
  size_t outcome_len;
  // The seats whose outcome and hashes were all true.
  struct IronfieldSeats honest;
  // The seats that gave a false outcome or a false hash. That may be a bug in the game, and no lie.
  struct IronfieldSeats dishonest;
  // Those of them whose final hash was true, and whose outcome was not false, as after a reload. They still forfeit.
  struct IronfieldSeats recovered;
  // The seats that lose whatever `outcome` says: the dishonest ones, the no-shows and, if the game was never
  // decided, those that quit it.
  struct IronfieldSeats forfeits;
  // Whether the match has no result, and should be resumed. It is no draw, since a loser can bring that about.
  bool resume;
  // If so, the `turns` to resume it from.
  uint32_t resume_from;
  // The players whose seat was assigned to another, in the order of seats and then of time.
  const struct IronfieldFormerOccupant *former_occupants;
  // The length of `former_occupants`.
  size_t former_occupant_count;
} IronfieldRuling;

// What a replay says about its match. Its pointers are valid until the replay is changed or closed.
typedef struct IronfieldReplayInfo {
  // The match's id, in hexadecimal.
  const char *match_id;
  // The matchmaker's own name for the match.
  const char *label;
  // The match's settings.
  struct IronfieldSpec spec;
  // How many turns the replay has.
  uint32_t turn_count;
  // Whether it reaches the match's last turn.
  bool complete;
  // The players, times and outcomes, like `result` in the match's status. It is null unless the file was
  // downloaded with `?version=2`.
  const char *result_json;
  // What a referee needs besides, like `remarks` in the match's status.
  const char *remarks_json;
} IronfieldReplayInfo;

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

// The same as `ironfield_connect`, with further settings. `flags` is 0, or any of
// `IRONFIELD_NO_STANDBY`, `IRONFIELD_NO_RESYNC` and `IRONFIELD_OWN_SOCKETS` joined with `|`.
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

// Returns the reason for the last notice, if that was `FAILED`, `CUT_OFF` or `INPUT_REFUSED`.
enum IronfieldReason ironfield_reason(const struct IronfieldClient *client);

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

// The same as `ironfield_save`, but the client keeps `world` instead of its bytes. That saves memory if a
// world is much smaller than its bytes. `world` is a copy that no longer changes, so that `save` always writes
// the same. The client calls `save` now and perhaps in later calls, and at last `destroy`. It vouches for what the
// first call writes. A later call that fails should write nothing, and the room then asks another player.
//
// # Safety
//
// `world` must stay valid until it is destroyed. Neither function may use the client.
void ironfield_save_lazily(struct IronfieldClient *client,
                           uint32_t turn,
                           uint64_t hash,
                           void *world,
                           void (*save)(void *world, struct IronfieldBuffer *state),
                           void (*destroy)(void *world));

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

// Disconnects and connects again, for example because the device has changed networks. A client finds that out by
// itself too, but later.
void ironfield_reconnect(struct IronfieldClient *client);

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

// Adds bytes to the end of a buffer.
//
// # Safety
//
// `bytes` must point to `len` bytes.
void ironfield_write(struct IronfieldBuffer *buffer, const uint8_t *bytes, size_t len);

// If a predicting game has something to do to its shown world, fills `guess` and returns true. Once a frame, after the
// requests and that frame's inputs, call this until it returns false. The first call turns prediction on.
bool ironfield_next_guess(struct IronfieldClient *client,
                          struct IronfieldGuess *guess);

// Returns how well prediction is doing.
struct IronfieldPredictionStats ironfield_prediction_stats(const struct IronfieldClient *client);

// Starts a match that needs no server, for a tutorial or offline play, and takes its first seat. `spec_json` is like
// `spec` in the HTTP API, such as `{"seats": 1, "turn_hz": 30}`. Returns null if that is not
// valid, and `ironfield_error` says why.
//
// The game's loop is the same as on a server, and so are the match's rules. It starts as soon as its clients have
// loaded, with its other seats empty. It runs only while a client is polled.
//
// # Safety
// `spec_json` ends with a zero.
struct IronfieldClient *ironfield_local(const char *spec_json);

// Returns a client for another seat of this local match, for a bot or for a second player at this screen. Returns null
// if that seat is not free, and `ironfield_error` says why.
struct IronfieldClient *ironfield_join_local(const struct IronfieldClient *client,
                                             uint8_t seat);

// Returns the replay of this local match so far, or null if the match is not local. Once the match has ended, the
// replay has its result too. Free it with `ironfield_close_replay`.
struct IronfieldReplay *ironfield_local_replay(const struct IronfieldClient *client);

// Imitates a worse network from now on, for trying a game out. Every round trip gets longer by `round_trip_ms`, and by
// up to `jitter_ms` at random. A lost packet comes a round trip late, and holds up those behind it. The client
// connects again, as it would on another network. Zeros end the imitation.
void ironfield_imitate(struct IronfieldClient *client,
                       uint32_t round_trip_ms,
                       uint32_t jitter_ms,
                       uint8_t loss_percent);

// For a client with `IRONFIELD_OWN_SOCKETS`. If the game has network I/O to do, fills `effect` and returns true.
// On every frame, pass in what has arrived, then carry out the requests, and then the effects.
bool ironfield_next_effect(struct IronfieldClient *client,
                           struct IronfieldEffect *effect);

// Whether the game should read from its sockets. While it is far behind, turns wait at the server.
bool ironfield_wants_bytes(const struct IronfieldClient *client);

// Reports that a stream has been opened. This is optional, and gives the attempt a longer timeout.
void ironfield_stream_opened(struct IronfieldClient *client, uint64_t id);

// Passes in bytes that a stream has received. They may begin and end anywhere in a message.
//
// # Safety
//
// `bytes` must point to `len` bytes.
void ironfield_stream_received(struct IronfieldClient *client,
                               uint64_t id,
                               const uint8_t *bytes,
                               size_t len);

// Reports that a stream has ended, or could not be opened.
void ironfield_stream_closed(struct IronfieldClient *client, uint64_t id);

// Reports that some of an HTTP response has come. Without that, a long one on a slow link is given up.
void ironfield_fetch_progressed(struct IronfieldClient *client,
                                uint64_t id);

// Passes in a whole HTTP response, whatever its status. A `status` of 0 says that no whole response came.
//
// # Safety
//
// `body` must point to `len` bytes.
void ironfield_fetched(struct IronfieldClient *client,
                       uint64_t id,
                       uint16_t status,
                       const uint8_t *body,
                       size_t len);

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

// Shows a replay. If the game has something to do before its world has played exactly `turns` turns, or all that there
// are, this fills `request` and returns true. To play, raise `turns` as time passes. To seek, give any other number.
//
// The requests are `BEGIN`, `PLAY`, `SAVE` and `RESTORE`, and none needs an answer. But a game that ignores `SAVE` can
// go back only by playing from the start.
bool ironfield_replay_next_request(struct IronfieldReplay *replay,
                                   uint32_t turns,
                                   struct IronfieldRequest *request);

// Answers a replay's `SAVE` request with its turn and the world's bytes, so that a later seek can start from them. The
// answer may come after further requests. A replay keeps up to 128 MiB of states, evenly spread.
//
// # Safety
//
// `state` must point to `len` bytes.
void ironfield_replay_save(struct IronfieldReplay *replay,
                           uint32_t turn,
                           const uint8_t *state,
                           size_t len);

// Plays a replay in three worlds: two from the seed, and one that keeps being saved and loaded, as a late joiner's is.
// Run it before a game ships.
//
// # Safety
//
// The game's functions must do what `IronfieldGame` says.
struct IronfieldDeterminism ironfield_check_determinism(const struct IronfieldReplay *replay,
                                                        const struct IronfieldGame *game);

// Plays a replay from its seed, and compares what each seat said with what really happened. Free the ruling with
// `ironfield_free_ruling`. Returns null if the replay cannot settle its match, and `ironfield_error` says why.
//
// A referee that has been patched since the match would find honest players wrong. So it gives no ruling that blames a seat unless
// some seat gave the same hash as it has. Once a person has made sure that it is the players' build, `regardless` lifts that rule.
//
// Download the replay with `?version=2` from your own cluster, never from a player: anyone can write a valid replay.
//
// # Safety
//
// The game's functions must do what `IronfieldGame` says.
struct IronfieldRuling *ironfield_adjudicate(const struct IronfieldReplay *replay,
                                             const struct IronfieldGame *game,
                                             bool regardless);

// Frees a ruling, which may be null, and all that it points to.
//
// # Safety
//
// It must have come from `ironfield_adjudicate`, and must not be used again.
void ironfield_free_ruling(struct IronfieldRuling *ruling);

// Reads the bytes of a replay file, and verifies its checksum and the hash chain of all its turns. It unpacks no
// more than `body_bytes_max`, or 512 MiB if that is 0. Returns null if the file is not valid, and `ironfield_error` says why.
//
// # Safety
//
// `file` must point to `len` bytes.
struct IronfieldReplay *ironfield_open_replay(const uint8_t *file,
                                              size_t len,
                                              size_t body_bytes_max);

// Makes a replay with no turns yet, for a game that records its own. `match_id` and `label` may be null. Returns null if an argument is
// not valid, and `ironfield_error` says why.
//
// # Safety
//
// Every string must end with a zero, and `setup` must point to `setup_len` bytes.
struct IronfieldReplay *ironfield_new_replay(const struct IronfieldSpec *spec,
                                             const char *match_id,
                                             const char *label);

// Frees a replay, which may be null.
//
// # Safety
//
// The replay must not be used again.
void ironfield_close_replay(struct IronfieldReplay *replay);

// Returns what a replay says about its match.
struct IronfieldReplayInfo ironfield_replay_info(const struct IronfieldReplay *replay);

// Fills `request` with the `PLAY` of any one turn, or returns false if the replay has no such turn. It does not move the
// playback of `ironfield_replay_next_request`.
bool ironfield_replay_turn(struct IronfieldReplay *replay,
                           uint32_t turn,
                           struct IronfieldRequest *request);

// Adds the next turn, from the `bytes` of its `PLAY` request. Returns false if it does not follow the replay's last,
// and then nothing has changed.
//
// # Safety
//
// `turn` must point to `len` bytes.
bool ironfield_replay_push(struct IronfieldReplay *replay,
                           const uint8_t *turn,
                           size_t len);

// Gives a replay the `result` and the `remarks` of its match's status, as JSON. Null takes either away. Returns false if
// one is not valid, and then nothing has changed.
//
// # Safety
//
// Every string must end with a zero.
bool ironfield_replay_set_result(struct IronfieldReplay *replay,
                                 const char *result_json,
                                 const char *remarks_json);

// Returns the replay as a file of `len` bytes, which are valid until this is called again or the replay is closed.
// A browser can read it only if it is not `compressed`.
const uint8_t *ironfield_replay_file(struct IronfieldReplay *replay,
                                     bool compressed,
                                     size_t *len);

// Returns the ping and lag of a seat, this client's own included. A spectator is told of none.
struct IronfieldSeatStats ironfield_seat_stats(const struct IronfieldClient *client, uint8_t seat);

// Whether `seat` is one of `seats`.
bool ironfield_has_seat(const struct IronfieldSeats *seats, uint8_t seat);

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

// Fills `spec` with the match's settings, or returns false if the match has not been joined yet.
bool ironfield_spec(const struct IronfieldClient *client, struct IronfieldSpec *spec);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* IRONFIELD_H */
