# A burst of creates shares no search

**State:** open, as `first-creates-search-alone`. **Found by:** an independent review of changed tests.

## How it showed

500 keyed creates at once, among 50 cells that have not met, ask other cells 24,500 times. All succeed. The test that allowed 7,350 was replaced in
55d8468a by one that makes them in turn. It fails now that it is back.

## Cause

Each create asks 1, then 8, then 64 cells at once. In a burst they all finish that before any has told its home what it found.

## Fix

None was tried. Cells introduce themselves as soon as they see each other, and after that a create searches no cell that has been cleared.

## Test

`a_burst_of_creates_shares_a_slow_first_search`, which is expected to fail.
