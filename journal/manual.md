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
