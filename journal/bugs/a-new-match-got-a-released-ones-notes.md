# A new match got the notes of a released one

**State:** fixed. **Found by:** an independent test of the core.

**How it showed.** A match that nobody had joined had the outcomes of another match's players, on every replica. Only a seat's first outcome counts, so the true ones would have been ignored.

**Cause.** A record names its room by slot, and a create takes the first free one. A room that is cut off or held has not ended, so its sequencer still writes notes when a player connects.
It did so between the proposal of its release and that entry's commit. A create in between had taken the slot by then.

**Fix.** The leader takes no record from a room whose release it has proposed. That holds for turns, notes and orders, and for a release because the archive has the match, which the leader had not remembered.
To name rooms by id in each record would also do, but not in formats 1 and 2, and it would add 16 bytes to every turn.

**Test.** `a_new_match_gets_no_note_of_the_released_one_whose_slot_it_takes`.

**Cost.** An order in that moment gets a 503. A leader of a02fbb64 still has the bug.
