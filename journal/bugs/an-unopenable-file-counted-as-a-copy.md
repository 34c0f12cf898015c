# An archived file that could not be opened counted as a good copy for ever

**State:** fixed. **Found by:** an independent review (S6).

## How it showed

With one match's files unopenable on two hosts, `health` passed. The third host got an empty disk, and the replay was
gone.

## Cause

An error from `open` did not mark the file, so comparisons still counted its name and nothing could replace it. The
scrub gave up its whole pass at that file, and reported nothing.

## Fix

A file that its directory lists and that cannot be opened is damaged, unless the process is short of memory or
descriptors. It is replaced even if its date cannot be read. The scrub goes on past a directory that it cannot list,
repeats any other step that fails, and `health` reports both.

## Test

`a_file_that_cannot_be_opened_is_found_by_the_scrub_and_replaced`,
`a_directory_that_cannot_be_listed_is_a_problem_until_it_can`.

## Cost

None.
