# The console misled its reader during an outage

**State:** fixed. **Found by:** an independent test of the console, in Chromium.

| How it showed | Cause | Now |
|---|---|---|
| "Healthy" while the store was down | The console read a cell's `problems`, and not its `notices` | The badge counts notices, and the overview lists them |
| A replay, a timeline or a live match stayed an error after the outage | What is fetched once was never asked for again | It is asked for every 2 s while the failure may pass |
| An ended match, or one that never existed, "stands still" | A missing status was taken for a live match | With no status, the page speaks only of the group |
| "No replay fits", though a cell could not be searched | That was heeded only with no filter | "None can be listed just now" |
| A match seemed to have no forks | The error was dropped | The card says that they cannot be listed |
| A divergence pointed at a seat's first player | The card ignored `flag_senders` | It names the substitute who sent the hash |
| "Smooth" beside a lagging seat | A timeline learns of a lag later than the status does | "No verdict yet" |
| Pages were blank while they waited | | "Loading…" |

The page's security policy also lets the SDK start its clock for hidden tabs now.

Two faults are left. For a few seconds after two hosts die, the overview counts too few live matches. A suspension that waits for the store is shown as both paused and suspended.

## Test

Five cases of "the console's pages" in `web/test/pages.test.ts`, from "call no cell healthy whose store is down" on. They stage the outage in the browser. The last row and the policy have no test.

## Cost

An open page repeats a failed request every 2 s.
