# A rival's signals stopped the inputs of a player who was not reading

**State:** fixed. **Found by:** an independent test of the edge.

## How it showed

A player read nothing for 25 s, and went on sending inputs. Its rival sent it ten signals a second. Three quarters of the inputs were late, and the player was disconnected as silent.

## Cause

The edge stopped reading a client that had 4 KiB of unwritten notices, but queued up to 16 KiB of signals among them. Receipts piled up there too.

## Fix

A player's limit leaves room for its signals. While its socket is full, only its latest receipt is kept.

## Test

`signals_do_not_stop_the_inputs_of_a_player_who_is_not_reading` and `receipts_do_not_stop_the_inputs_of_a_player_who_is_not_reading`.

## Cost

Up to 4 KiB more of notices for such a player.
