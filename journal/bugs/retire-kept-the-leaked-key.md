# `retire` could keep the leaked key and drop the new one

**State:** fixed. **Found by:** an independent review (L14).

## How it showed

After `add`, `use`, `use`, `retire` the command said that the rotation was done, and the old key still worked. So it
did after `add`, `retire`, and after `retire` alone.

## Cause

`use` swapped two keys, and nothing recorded which of them was new.

## Fix

`use` labels the old key in the keys' own file, so the label and the order change together. Each step is refused
unless it is the one that is due. `authority.key` is written last, so a step that was cut short can be taken again.

## Test

`steps_out_of_order_are_refused_so_that_retire_always_drops_the_old_key`.

## Cost

A rotation can no longer be undone, only finished. Between `use` and `retire` a file of secrets ends with the word
`old`.
