# A retired API key kept its connections, and strangers could then shut the API

**State:** fixed. **Found by:** an independent review (G4).

## How it showed

All 234 connections of three retired keys stayed open. With the new keys' connections beside them, idle sockets from one address made an operator's call wait 19 s.

## Cause

A connection's key was never looked at again. And strangers made way only once they held half of all places, which they could not if kept connections held more.

## Fix

A connection belongs to the last key that it showed, and is closed once that key is retired. A stranger also makes way whenever no place is left.

## Test

`a_connection_goes_with_its_api_key_unless_it_has_shown_the_next`, `a_stranger_makes_way_when_kept_connections_have_the_other_places`.

## Cost

None.
