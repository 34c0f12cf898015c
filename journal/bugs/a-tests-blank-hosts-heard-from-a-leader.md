# A test's blank hosts could hear from a leader

**State:** fixed. **Found by:** CI.

## How it showed

In 7 of 40 runs of the test below, the removal of host 3 was refused, but never for the expected reason.

## Cause

The test was wrong. It restarted hosts 1 and 2 with empty disks so soon that host 3 could still be leading a group. A blank host that gets
a leader's log knows that the group counts on host 3, and that reason to refuse comes first.

## Fix

The blank hosts start only once host 3 leads no group. The test also prints each different refusal that it gets.

## Test

`a_host_is_not_removed_while_the_other_hosts_of_its_groups_are_blank`.

## Cost

None.
