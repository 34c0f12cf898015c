# An archived file with another match's contents was served as this match's

**State:** fixed. **Found by:** an independent review (S12).

## How it showed

After two files were swapped on one host, the status and the replay of one match were those of another, with a 200,
although two hosts had the right files.

## Cause

The checksum did not tie an object to its name.

## Fix

Verifying an object also compares the id in a replay's header or in a status, or the name in a batch, with the name
under which it was found. A misplaced file is damaged, and is replaced like any other. `replay fetch` checks the id too.

## Test

`a_file_with_another_objects_contents_is_damaged`.

## Cost

Batches have a new member, `name`. Verifying a replay unpacks its first 64 KiB.
