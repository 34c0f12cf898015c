# Nothing recorded which archive a cell used, so one slip lost replays and results

**State:** fixed. **Found by:** an independent review (S10, L10).

## How it showed

One host had `prd` for `prod`, or the hosts were restarted in turn with a bucket in place of their folders. `health`
passed, results were missing from the feed, and replays got a 404.

## Cause

Each host believed its own `--archive`, and an archive in the wrong place looks like an empty one. Each also expired a
shared archive by its own `--retention-days`.

## Fix

An archive holds a mark, and each data directory records the cell's place and mark. A new cell takes what most of its
hosts find, unless another cluster has marked it. A host whose store is not that archive stores, lists, expires and
denies nothing, and `health` says so. That includes folders that are all empty. `admin accept-archive` confirms a move.
Replays expire by the longest retention of any host.

Trying to break this showed that one marked folder must not vouch for any number of empty ones. So a folder is marked
only once every other host has filled it, and a host that has had a marked folder waits if two are empty. No archive is
chosen before the cell is founded and most of its hosts answer. A folder that is let in draws a new epoch, so that it is
compared, and `remove` is refused in the middle of a move out of folders.

A store that is in doubt also takes no token of a retirement, or the heir would seem to share an archive that it does not.

A copy of a bucket has the same name, prefix and mark, and [is told apart by a token](a-copied-bucket-passed-for-the-archive.md).

## Test

The tests in `crates/server/cli/tests/control/archive_place.rs`, and those of `identity/verdict.rs`.

## Cost

Two archive volumes that are lost together, under data directories that are not, take `accept-archive`.
A new object, `cells/<cell>/mark`, a new file, `archive-id`, and a new call between hosts. Each host reads the mark
every 5 s, and after each object that it does not find. A move needs an operator's order, and nothing is archived during
it. Replays do not expire while a host that is not given up has never been heard.
