# Files and settings were misread in silence

**State:** fixed. **Found by:** an independent review.

## How it showed

A host served half a chain if a certificate followed a byte order mark. It put `0.0.0.0` in passes if told to. A trace with its columns in another order gave a hundred times the load.

## Cause

Each reader passed over what it did not understand.

## Fix

Text is decoded in one place. Every PEM block is used or refused, an advertised host must be a name or an address that can be dialled, and columns are found by name.
A trace with `21.0` for 21 is refused, since `2.000` may as well mean two thousand.

## Test

`every_file_reads_the_same_however_it_was_saved`, `nothing_in_a_file_of_certificates_or_keys_is_skipped_without_a_word`,
`an_address_that_nobody_can_dial_is_not_advertised`, `columns_are_found_by_name`.
