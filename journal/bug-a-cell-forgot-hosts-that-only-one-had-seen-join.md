# A cell forgot the hosts that only one of its own had seen join

**State:** fixed. **Found by:** an independent review.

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

So each host that has anything is named by two that came before it. One of them answers and has not forgotten, and [a host that is named is waited for](bug-a-short-list-of-members-denied-archived-matches.md).

An id stays admitted for good, so a new host that takes the id of a removed one is not witnessed again. A group may still get a waiting host as its absent voter, if the cell has no third admitted one.

## Test

`no_match_is_denied_after_the_only_host_that_saw_the_cell_grow_is_wiped` and `new_hosts_get_no_result_that_two_absent_hosts_would_never_look_for`.
`new_hosts_need_no_order_while_one_host_of_three_is_down` and `new_hosts_wait_until_a_second_earlier_host_is_back_or_all_others_are_lost` show the cost.

## Cost

While only one earlier host runs, new hosts take no match until a second is back, or the loss of all the others is accepted. `health` says so. Before, such a cell could create matches that had no idempotency key.
In any other cell a new host waits for one sync of two logs. The register and the overview each have a new field.
