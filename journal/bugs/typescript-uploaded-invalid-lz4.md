# The TypeScript SDK uploaded blocks that the reference LZ4 library refuses

**State:** fixed. **Found by:** an independent review (C9).

## How it showed

liblz4 refused 126 of 1,000 blocks. A joiner that uses it would have rejected a good snapshot.

## Cause

`lz4js` may begin a match within 12 bytes of a block's end, which the format forbids. The server checks an upload with `lz4_flex`, which
allows that, and served the bytes as they came.

## Fix

The SDK compresses all but the last three bytes, and adds those to the closing literals. The server packs a state again if its upload
breaks the rules for a block's end, since a cheat or a game that has shipped can still send one.

## Test

"no match in a packed state begins within twelve bytes of its end" in `web/test/offline.test.ts`, and
`a_block_whose_last_match_is_too_near_its_end_is_packed_again`.

## Cost

The server walks each upload's sequences once more, off the thread that closes turns.
