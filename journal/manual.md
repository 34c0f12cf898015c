# The manual

## The problem

The manual had grown by a clause for each fix, and had been shortened again and again to meet a budget of words. What was left was correct, and unreadable to a newcomer:
"A held match answers the retry of an assignment that it has saved." Everyday words had private meanings, often several. *Cut off* was an aborted match, but the alert `CutOff` was a partition.
*Held* was both a check after a power cut and an official's pause. The runbook was one page of 9,700 words.

## The options

| Option | For | Against |
|---|---|---|
| Rename the routes, fields and flags too | One word for each thing | It breaks every backend and script |
| Keep the code's words, and lean on the glossary | Nothing to map | The reader looks up a word in most sentences |
| **Use the field's words, and give the API's name beside them** | A page can be read alone | Two names for six things, which the glossary maps |

The pages are sorted by reader, with one task on each. The runbook is now only `health` and the table of problems, and leads to a page for each kind of incident.
It kept its path, because released builds print that. The wire specifications kept theirs, because clients' authors link to them.

Releases got version numbers that equal their formats, so 0.3 stores format 3. The changelog maps them to commits. The lists of fixes moved to [fixes.md](fixes.md).

## What went wrong

The aim was 40,000 words. Plain sentences are longer than compressed ones, and every limit of a promise had to stay, so dropping the repetition only paid for the explanations.
The README and `docs/` went from about 69,000 words to about 72,000, of which the three wire specifications have 17,000. The changelog went from 8,700 to 3,800.

Expanding a compressed sentence means guessing what it left out, and a guess can be wrong. "A report that is as old" was first expanded to "a report from before the takeover".
The code says that it is a report whose turn is 15 s old. Check each such guess against the code.

## A second pass: 71,500 words to 68,000

The aim was again 40,000, and it was missed by far. The counts are `wc -w` over the Markdown files of `docs/`, so they include code blocks and the bars of tables.
Most of the fall is a move: the four new pages beside the crates have 3,300 words. What was dropped outright was about as much as the summaries and plainer sentences added.

| Page | Before | After | What happened |
|---|---|---|---|
| datagram.md | 3,963 | 2,918 | The server's redundancy, its pacer and its limits on floods moved to [the crate's design notes](../crates/transport/udp/DESIGN.md), and the cases of falling back to TLS to [the SDK's](../crates/sdk/rust/DESIGN.md) |
| internals/archive.md | 761 | 0 | It moved whole, to [its crate's README](../crates/server/archive/README.md) |
| operating/metrics.md | 2,145 | 1,548 | 60 metrics are now only named. Their meaning was word for word their help text, and no alert or other page uses them |
| backend/api.md, timelines.md, search.md | 2,997 | 2,478 | Tables of fields and kinds that `openapi.json` has were dropped. That of the routes was put back afterwards, as the only overview |
| protocol.md | 11,526 | 11,278 | The SDK's own timings moved to its design notes. Every rule for a client stayed |
| operating/capacity.md | 846 | 618 | How load is measured moved to [the README of `core/control`](../crates/core/control/README.md) |

The two published crates have a `DESIGN.md`, because their READMEs are shipped to games.

The wrong guess was that much of the manual was said twice. Little is. The three wire specifications have 15,600 words, and the guarantees and known issues have 11,400, which leaves 13,000 of the 40,000 for all the other pages.
Nearly every sentence on those is a limit, a step or a case that a backend or an operator can meet. Moving such sentences beside the code would have lowered the count, and hidden them from their readers.
The guarantees, the known issues, performance, the league, recovery, host failures and scaling, which have 18,700 words together, were not part of this pass.

## A reader's test

The reader was a language model, not a person. It had read the README and the manual, and no code or journal. A seeded script picked five prose sentences from each of the 51 pages, or all that a page had.
The reader judged for itself whether it could explain each one. It had all the pages in view at once, and some picks were only links, so the count flatters the manual.

| Check | Count | What was wrong |
|---|---|---|
| Sentences that it could not explain | 12 of 250 | Most lacked a reason, or one side of a comparison. They were rewritten from the code, or from the run that they cite. Nobody has tested the new ones |
| Steps that stopped it, in setting up three hosts on loopback and recovering from a power cut | 0 | |
| Places where that misled it or left it to guess | 6 | `health` passes while matches wait for their players, and one host's `ironfield_rooms_on_hold` was 0 meanwhile. `health` suggests `accept-loss` where the page says `destroyed`, and has its own name for the high-water mark. Nothing said what a rehearsal leaves out, or how hosts share one machine |
| Passages that the second pass had changed in meaning, or left incomplete | 9 | See below |

The power cut was SIGKILL of the hosts and the store, with the restart markers deleted. That loses no unsynced write, and closes connections. A match with two players resumed within 4 s of the restart, and both ended on one hash.

The second pass's worst change was in admission. "75% of the edge threads" had become "75% busy", but it is 75% of what two of three machines have, so the threads are half busy.
The others were about when a client and a server send duplicates, a pause lifting the wait to rejoin, which games may miss a takeover, the retention of a result beside an abort, the size of a desync's state,
version 1 clients being disconnected in mid-match, and a metric whose row referred to one that had moved. The doubtful passages were checked against the code, and the rest only against their old wording.
The text that moved beside the crates is whole, and the fields and metrics that were dropped are in `openapi.json` and the metrics' help.
