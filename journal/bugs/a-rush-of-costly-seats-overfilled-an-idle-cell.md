# A rush of costly seats overfilled an idle cell

**State:** lessened. **Found by:** our runs on 40 machines, which admitted everything and collapsed, and an independent test's reading of the charge for slow matches.

## How it showed

In a model, seats that cost three times their charge took 179% of what a failover would leave. Matches at one turn a second took 171%. The run on 40 machines was not repeated.

## Cause

A cell gave out its whole estimate before it had measured one seat. It charged a seat only for its turns, though its inputs do not slow down with its match.

## Fix

A cell takes at most half of its limit in ten seconds, and charges a seat for at least six turns a second. Seats that cost twice their charge now stop at the limit,
and at three times they still fit without one host. Seats whose players all come much later cannot be measured in time. **It costs** a rush ten seconds.

## Test

`a_cell_fills_to_three_fifths_of_what_two_hosts_have_even_if_seats_cost_twice_their_charge`, `a_rush_of_seats_that_cost_three_times_their_charge_leaves_two_hosts_able_to_carry_it`
and `a_rush_of_slow_matches_is_charged_for_its_inputs`.
