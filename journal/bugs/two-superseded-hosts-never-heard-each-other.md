# Hosts that each took the other for superseded never heard each other again

**State:** fixed. **Found by:** the simulator.

## How it showed

After several wipes and backups, one host stayed out of its groups for good, though all were running. The seed was 41077262 of
`--mix plain,losses,forget`. Two sides that have each had the other accepted as lost could meet it too.

## Cause

A host tells a superseded peer so by sending its register. But that peer dropped the register, since it took the sender for superseded.

## Fix

From such a register a host takes its own latest incarnation, and nothing else. It then starts over, and is heard.

## Test

`hosts_that_each_take_the_other_for_superseded_come_to_hear_each_other`.

## Cost

None.
