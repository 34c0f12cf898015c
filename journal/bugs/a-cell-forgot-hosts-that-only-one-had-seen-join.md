# A cell forgot the hosts that only one of its own had seen join

**State:** fixed in part. **Found by:** an independent review.

## How it showed

Hosts 1 and 2 of three were down while hosts 4 and 5 joined, and matches were played and archived on 3, 4 and 5. Then those three went down, and 1 and 2 came back.
They gave an empty page of the feed, since they knew of only one silent host. If host 3 came back too, with an empty disk, then a live match and an archived one got
a 404, and `health` passed.

## Cause

A lookup believes one disk that may have forgotten, and the feed passes over one silent machine, since all data is on two. But the record that hosts 4 and 5 exist was
on only one of the disks that hosts 1 and 2 knew of. A host was given replicas as soon as it was heard, and two new hosts could be each other's witness for the archive.

## Fix

The register lists the hosts that have been *admitted* (`cell/admissions.rs`). The founders are, and so is the key group's absent voter. Any other host is admitted once two
admitted hosts, on two machines, have its name on their disks, or all have that are neither lost nor removed. Until then it founds no group, is chosen for no replica, and refuses
new objects for its folder. It does take the copies that repair sends, since those only add to others.

So each host that has anything is named by two that came before it. One of them answers and has not forgotten, and [a host that is named is waited for](a-short-list-of-members-denied-archived-matches.md).

The first fix admitted an id for good. A second review showed the same 404 once an id came back that had been removed or accepted as lost, since the absent hosts pass over just those.
So an admission now belongs to one *life* of an id. Whoever knows a host to be lost or removed begins its next life, which voids its witnesses. A witness must have its whole register on disk, with the loss withdrawn.
It must have heard a removed host itself, since it may just not know of the removal yet.
A host that waits keeps its part in the groups that it belongs to already.

A waiting host could also be a new group's absent voter, and make a majority with the founder while the second voter, which had just died, knew of neither. Now a host that is not admitted is the absent voter only
if it is lost or has never been heard. The group then names no incarnation that it can run as, so it counts only once both other voters have saved its name.

Two ways stayed open, until [ids showed who issued them](../issued-ids.md). First, a host that missed an `accept-loss` takes the returning host for one that was merely wiped. Closing it would make every wiped host wait for two others.
`remove` is refused while a host that holds anything is silent, and the runbook has every host started before `accept-loss`.

Second, only a host that has heard of a removal begins the next life. The disks of two removed hosts still say that both are admitted, and two hosts can found a group. If they start while every other host is down,
they make matches, which get a 404 once they have stopped and the others are back. No turn is lost, and the matches are found again when the two return. They cannot tell this from three dead hosts of five,
so closing it would take a majority of the cell for each founding. That was not tried. The runbook has a removed host's data directory deleted.

## Test

`no_match_is_denied_after_the_only_host_that_saw_the_cell_grow_is_wiped` and `new_hosts_get_no_result_that_two_absent_hosts_would_never_look_for`.
For ids that return, `no_match_is_denied_after_the_only_host_that_saw_a_removed_one_return_is_wiped` and `no_match_is_denied_after_the_only_host_that_saw_a_lost_one_return_is_wiped`.
Also `hosts_that_have_yet_to_hear_of_a_removal_do_not_admit_the_removed_host_again`, `a_waiting_host_makes_no_majority_as_the_third_voter_of_a_new_group` and `a_host_takes_no_object_for_its_folder_until_it_is_admitted`.
`no_match_is_denied_after_a_lost_host_returns_to_one_that_missed_the_order` and `no_match_is_denied_after_two_removed_hosts_have_run_alone_on_their_old_disks` hold those two.
`new_hosts_need_no_order_while_one_host_of_three_is_down` and `new_hosts_wait_until_a_second_earlier_host_is_back_or_all_others_are_lost` show the cost.

## Cost

While only one earlier host runs, new hosts take no match until a second is back, or the loss of all the others is accepted. `health` says so. Before, such a cell could create matches that had no idempotency key.
A host that returns from `remove` or `accept-loss` waits likewise. So if it returns to a cell of three while another is down, the cell founds no group, and with folders archives nothing, until that one is back or accepted as lost.
In any other cell a new host waits for one sync of two logs. The register and the overview each have a new field.
