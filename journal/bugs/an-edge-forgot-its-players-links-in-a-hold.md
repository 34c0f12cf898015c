# A change of leader during a hold cut a sound match off

**State:** fixed. **Found by:** the simulator's seed 8052082 of `--restarts`.

## How it showed

One host rebooted and another's disk went back. The match was held, its leader changed, and it was cut off as unconfirmed though both players were connected.

## Cause

An edge takes a connected player's link from its ring of turns, and a hold empties that ring. So the next leader got a claim of a turn in doubt with no link, which cuts a match off.

## Fix

The edge keeps each player's last link before it empties the ring.

## Test

`a_connected_players_claim_has_its_link_though_the_leader_changes_during_a_hold`, which failed first.
