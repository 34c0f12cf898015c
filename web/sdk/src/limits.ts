// The limits that both ends of a connection rely on. docs/protocol.md explains each of them.

export const INPUT_BYTES_MAX = 1024;
export const OUTCOME_BYTES_MAX = 1024;
/** How many inputs, and how many bytes of them, a seat may have sent and not yet seen in a turn. */
export const WINDOW_INPUTS = 256;
export const WINDOW_BYTES = 32 * 1024;
/** How many hash reports a seat may have on their way. */
export const WINDOW_REPORTS = 8192;
export const SERVER_FRAME_MAX = 320 * 1024 + 64;
