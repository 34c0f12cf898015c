# `health` passed while searches waited for an order, and that order could come too early

**State:** fixed. [A later change](../zones.md#blank-disks-health-and-searches) ended the exception for cells of three zones. **Found by:** a review of the known issues, and an independent test of the operator's tools.

## How it showed

After two disks were wiped together, every search named the cell as incomplete until `accept-damage --untraced`, and `health` exited with 0.
Given just after a seal, that command succeeded, and the doubt was back two seconds later.

## Cause

`health` only printed a note. Each host records the loss when its own doubt ends, and the order covered only those that had.

## Fix

`ironfield admin health` fails with `GroupsUntraced`. It does not in a cell of three zones, where a zone may return on blank disks with no command and leaves the same record.
The API's `problems` still say only whether a host can go, so this is in `untraced_loss`. `health --all` at first still passed: `GET /v1/cells` now lists it among the problems.

The order waits for up to 8 s until no answering host doubts its disk and all have the same record. Otherwise nothing changes.

## Test

`a_search_is_incomplete_while_a_group_may_be_gone_without_a_trace`, `untraced_losses_have_no_version_to_accept_until_every_host_has_noted_its_own`.

## Cost

A script that waits for `health` after two disks were lost together must give that order first.
