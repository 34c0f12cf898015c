# A broken archive folder kept its host from starting

**State:** fixed. **Found by:** an independent review (S13).

## How it showed

After a power cut, one host's archive volume gave errors. The host exited, and its groups waited for it.

## Cause

Opening the store deleted and made directories, and the start failed with it.

## Fix

Opening touches no disk. The folder is prepared in the background, and `health` reports it until it works. It has no
mark meanwhile, so it denies nothing.

## Test

`a_host_starts_with_a_broken_archive_folder_and_uses_it_once_it_is_mended`.

## Cost

A wrong path now shows in `health`, and no longer as an error at the start.
