# A very late retry could create an archived match again

**State:** fixed. **Found by:** an independent tester of the core, by reading.

## How it showed

It was not seen in a run. If the key group stands still for over an hour while a match's own group runs, the key outlasts that group's record of the released match.
A retry of the create then leads to the old id, and a story showed that the group made a second match with it.

## Cause

Each of the two is kept for a span of its own group's age, and a group ages only while it has a leader.

## Fix

A group that is old enough to have forgotten a released id asks the archive before it creates a match whose id its leader has not just given out. It already did so
after an accepted loss.

## Test

`a_create_that_is_retried_after_its_group_has_forgotten_the_match_does_not_make_it_again`.

## Cost

At first, [every interrupted create in an old group waited for the archive](an-interrupted-create-waited-for-the-archive.md). Now only one that is over an hour old does.
The layout of a group's state changed.
