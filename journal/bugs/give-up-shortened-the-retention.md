# Giving a host up let a shorter retention delete replays

**State:** fixed. **Found by:** an independent tester of the runbook.

## How it showed

One host kept replays for ever, and two for a short time. Between `give-up` of the first and `give-up --undo`, every older replay was deleted.

## Cause

The longest retention was taken over the hosts that were not given up.

## Fix

It is taken over every member.

## Test

`a_host_that_is_given_up_keeps_its_say_in_the_retention`.

## Cost

A host that starts while a given-up one is down expires no replay until that has returned or been removed, as with any other silent host.
