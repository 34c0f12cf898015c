# Six tests on real processes had races of their own

**State:** fixed. **Found by:** an independent review (T7).

## How it showed

Each failed about once in 30 runs on a busy machine, or when the disk stalled. None was a race in the server.

## Cause

| Test | Race |
|---|---|
| `damage_to_different_records_of_the_same_frames_in_each_log_loses_no_turn` | It damaged a turn that had come twice, twice. The third log could also lag. |
| `a_running_hosts_folder_is_mended_and_an_object_that_is_lost_everywhere_is_reported` | A slow copy from the step before mended the next step's damage. |
| `nothing_is_delivered_while_the_followers_cannot_save` | A sync that began before the fault could end after the time allowed for it. |
| `a_leader_frozen_past_failover_wakes_and_tells_its_client_nothing_of_its_own` | After a long freeze the edge may send its client away, as the protocol allows. |
| `a_host_that_cannot_be_dialled_is_named_and_holds_up_no_restart` | It went on when one host had noticed, and another placed the match. |
| `c_and_csharp_get_turns_through_their_standbys_unless_those_are_turned_off` | If the disk stalled at the freeze, there was no turn for a standby to carry. |

## Fix

The first five wait for the condition that they assumed, and assert what they did. The fourth joins again and resends, and its input must
still land once. The last sets its scene again only if a stall was measured between the freeze and the takeover.

## Test

The same six.

## Cost

None.
