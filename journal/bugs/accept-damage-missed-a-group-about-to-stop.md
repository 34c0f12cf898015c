# `accept-damage --all` missed a group that was about to stop

**State:** fixed. **Found by:** `a_match_whose_other_two_hosts_are_lost_is_cut_off_and_the_feed_says_so`, which failed 15 times in 120 on a busy machine.

Groups find out one by one that an accepted loss has stopped them. The command sealed those that had, and succeeded. The key group stopped a moment later, and keyed creates got a 503 until
the command was given again. It now waits, for up to 5 s, while some group stands still that has not stopped.
