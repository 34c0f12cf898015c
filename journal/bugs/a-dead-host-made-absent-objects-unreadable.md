# One dead host stopped the feed, and every postmortem

**State:** fixed. **Found by:** an independent test of the archive.

## How it showed

With folders and one dead host, a new reader of a cell over 14 days old got only 503s. So did a postmortem with a side that had no parts. `accept-loss` cured neither.

## Cause

Each looks for an object that need not exist: an expired batch, or an attachment. An object was absent only if every host said so, lost ones included.

## Fix

A silent host whose loss is accepted counts as empty. A batch whose date has expired is not waited for. An attachment, a fork's snapshot and a search's hit are absent if the hosts that answer lack them,
and have every safe object between them. That is the proof on which the feed ends. A match that is asked for by its id still needs every host.

## Test

`a_cell_that_has_outlived_every_retention_answers_as_before_beside_a_dead_host`, `the_folder_of_a_silent_host_counts_as_empty_once_its_loss_is_accepted`.

## Cost

Two more rounds of calls for each such object while a host is silent.
