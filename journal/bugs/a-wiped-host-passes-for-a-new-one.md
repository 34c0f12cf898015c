# The archive could not tell a wiped host from a new one

**State:** fixed. **Found by:** an independent review (S10, S18).

## How it showed

Beside a host that was down, a wiped one counted as having lost nothing, so the feed gave an empty page while the dead host had a result. So did a
spare whose folder was emptied while it was being filled. Two hosts that started on empty volumes were filled from the others, and then gave
404s for what only they had.

The other way round, a host was added while another came back with an empty archive volume. Each waited for the other, neither was filled, and
the feed gave 503s until `accept-archive`, though the other two hosts had everything.

## Cause

Only a host's own data directory recorded that its folder was ever part of the archive.

## Fix

A folder with no mark has a random id. Every host saves a roster of the ids that it has heard of, and passes it on. A host is new for as long as
it has had one id and no mark. It takes no object until two other machines have saved its id, and passes for new only once all but one have.
So one of the machines that knew its earlier folder is always heard. In a cell of three, the numbers are one and both.

Only a new host's empty folder is believed by the feed, and only it is not counted among the folders that may have lost something.
A wiped host takes objects, but denies nothing while another folder is lost or any host is silent, until an operator accepts that loss. `accept-loss`
does so for its host, and `accept-damage` and `init` for wiped hosts that they cover, so the usual steps are as they were. A host that remembers
its mark may only be unmounted, and just then has the last copies, so it still waits for its volume or for `accept-archive`, even [once the lost host is gone](an-unmounted-folder-outwaits-a-loss.md). `remove` forgets a host's folders.

Two wiped hosts could also take themselves for most of a new cell, and mark their own folders, if the third's API was slow to answer. Hosts now choose
an archive only once they have heard every host that has been a part of the founded cell.

An earlier attempt counted only folders whose own host remembered a mark. An object that only a wiped host and an unmounted folder had then got a 404.

## Test

The tests in `crates/server/cli/tests/control/wiped_hosts.rs`, those of `identity/roster.rs`, and
`a_new_host_does_not_keep_one_emptied_folder_from_being_filled`.

## Cost

The feed answers 503 in place of an empty page while one host is down and another is being refilled. A new host archives nothing until its witnesses
have saved its id. Two hosts that are wiped together and share no group need `accept-archive`, even if nothing was lost. So does an emptied
archive volume beside a host that is accepted as lost and not yet removed. There is a small file in an unmarked folder, and a new field in
`archive-id` and in the call by which hosts compare it.
