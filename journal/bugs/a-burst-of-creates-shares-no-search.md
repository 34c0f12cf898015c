# A burst of creates shares no search

**State:** fixed. **Found by:** an independent review of changed tests.

## How it showed

500 keyed creates at once, among 50 cells that have not met, ask other cells 24,500 times. All succeed. The test that allowed 7,350 was replaced in
55d8468a by one that makes them in turn. It failed once it was back.

## Cause

Each create asks 1, then 8, then 64 cells at once. In a burst they all finish that before any has told its home what it found.

## Fix

Before its first round of over eight cells, a search tells the key's home which cells it has cleared, and then searches the home again. If others have cleared more meanwhile, it goes
on with one cell, which has probably cleared the rest. A report that fails is passed over, and none is sent to a cell of format 1.

## Test

`a_burst_of_creates_shares_a_slow_first_search` failed without the fix. `a_burst_of_retries_finds_its_matches_among_new_cells_though_some_reports_are_lost` checks that no key gets a second match.

## Cost

Three more calls to the home, for a create that still has over eight cells to ask after asking ten.
