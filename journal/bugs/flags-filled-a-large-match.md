# Liars could fill a large match with flags

A flag lists every seat's hash, and a turn is flagged again for each seat that goes back on its word. In a match of 160 seats at 60 turns a second,
24 liars made 2 MB of flags a second. That ends the match, at 320 MiB, in under three minutes.

Once flags have taken 32 MiB, each seat can now cause only 16 more. The liars are on the record by then, and a seat that goes wrong later is still flagged.
Removing the liars was the other choice, but the room cannot tell them from players whose game has a bug.

At first a flag was withheld only after it had taken its place in a turn. Its turn then stayed unflagged, and so went first again, and 26 spent liars could keep another seat's flag for an old turn waiting for good.

Tests: `two_dozen_liars_cannot_fill_a_large_match_with_flags_or_hide_another_seats`, `flags_that_are_withheld_hold_up_no_other`.
