# The archive could not tell a wiped host from a new one

**State:** fixed. **Found by:** an independent review (S10, S18).

## How it showed

Beside a host that was down, a wiped one counted as having lost nothing, so the feed gave an empty page while the dead host had a result. So did a
spare whose folder was emptied while it was being filled.

The other way round, a host was added while another came back with an empty archive volume. Each waited for the other, neither was filled, and
the feed gave 503s until `accept-archive`, though the other two hosts had everything.

## Cause

Only a host's own data directory recorded that its folder was ever part of the archive.

## Fix

A folder with no mark has a random id. Every host saves a roster of the ids that it has heard of, and passes it on. A host is new for as long as
it has had one id and no mark. It takes no object until two other machines have saved its id, and passes for new only once all but one have.
So one of the machines that knew its earlier folder is always heard. In a cell of three, the numbers are one and both.

Only a new host's empty folder is believed by the feed, and only it is not counted among the folders that may have lost something. Three
folders that are known to have been replaced wait for `accept-archive`, since they may have had every copy of a replay.

An earlier attempt counted only folders whose own host remembered a mark. An object that only a wiped host and an unmounted folder had then got a 404.

## Test

The tests in `crates/server/cli/tests/control/wiped_hosts.rs`, those of `identity/roster.rs`, and
`a_new_host_does_not_keep_one_emptied_folder_from_being_filled`.

## Cost

The feed answers 503 in place of an empty page while one host is down and another is being refilled. A new host archives nothing until its witnesses
have saved its id. Three hosts that are wiped together need `accept-archive`. There is a small file in an unmarked folder, and a new field in
`archive-id` and in the call by which hosts compare it.
