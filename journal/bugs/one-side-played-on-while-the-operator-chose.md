# One of two sides played on while an operator was asked to choose

**State:** fixed. **Found by:** independent testers of recovery.

## How it showed

`health` said that two sets of hosts had each gone on, and that the group stood still. But the side with the higher era went on playing, and served its turns to the other side's players.
It could also have archived those matches, which no choice would have undone.

## Cause

Only a replica that is recovering looks at other logs. Nothing sent the higher side's replicas into recovery, unless the other's order had named their hosts.

## Fix

A replica whose log is a rival tells the members of the best log, at each survey. They recover again and ask it, and so stand still too.
A second tester found the mirror, in which the lower side is playing when the higher returns. So any replica that sees a rival tells its holders as well. They go on once an operator has chosen.
If the rival's hosts fall silent, and the playing side has a majority that has forgotten nothing, it goes on as it did before they met.

## Test

`a_side_that_is_playing_stops_for_a_rival_until_the_operator_has_chosen`, `the_lower_side_stops_too_if_it_is_playing_when_the_higher_returns`.

## Cost

A host that returns with a rival log now stops the group's live matches until an operator has chosen. One more kind of message between hosts.
A side still plays from the moment in which the two meet until the rival's survey is complete.
