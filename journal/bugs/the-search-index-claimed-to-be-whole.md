# A search lacked matches, and named no incomplete cell

**State:** fixed. **Found by:** independent tests of the archive and of a league.

## How it showed

Matches that had a status by their id were in no page.

## Cause

- In a shared folder, only the hosts that wrote a status indexed it, and repair sent it to nobody when they left.
- A bucket's file of the index that was over 14 days old was taken to have expired with its matches, if it was missing or damaged.
- A match that was archived over a day after its date left the index before it expired.
- A group that might be gone without a trace was ignored (`search-misses-lost-matches`).
- A query was trimmed before it was folded, and an id afterwards. Folding makes a space of a spacing accent.

Besides, entries outlasted matches that a lifecycle rule had deleted, with their players' ids. And `from` and `to` refused a fraction of a second.

## Fix

A folder's index is compared with it after any change of the cell's hosts. A file that goes missing always causes a comparison. That also drops the entries whose statuses are gone,
so nothing is dropped by a guess from a date. A comparison that fails is repeated within 15 s, and `health` names a bucket's damaged status that keeps it from succeeding.

A cell with an untraced loss is incomplete until `accept-damage --untraced`. `health` names that command but still passes: it is safe to take a host away, and a wiped zone must heal with no operator.

## Test

`the_matches_in_a_shared_folder_are_found_once_the_hosts_that_wrote_them_have_left`, `an_old_file_of_a_buckets_index_hides_no_match_and_keeps_no_player_of_one_that_is_gone`,
`a_search_is_incomplete_while_a_group_may_be_gone_without_a_trace`, `a_player_is_found_whose_id_begins_with_a_spacing_accent`, `health_names_a_status_that_cannot_be_indexed_until_it_is_restored`,
`a_match_that_was_archived_long_after_its_end_is_found_for_as_long_as_it_is_kept`.

## Cost

Searches are incomplete during more comparisons, and after a zone's wipe until the order. A bucket is listed whenever a search meets a file that a lifecycle rule has deleted, and daily while the index has entries that are past the retention.
`GET /v1/cluster` has one more member, which crosses between nodes only in format 3.
