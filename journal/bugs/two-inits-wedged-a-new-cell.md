# Two `admin init` at once wedged a new cell

**State:** fixed. **Found by:** an independent review (L16).

## How it showed

Both orders got a 200, no create succeeded, and starting the third host did not help.

## Cause

Each host proposed a founding and adopted the other's, and the two were then foreign to each other.

## Fix

The host that is asked forwards the order to the lowest host that it hears. That one proposes once, and refuses the
second order.

## Test

`two_inits_at_once_found_one_cell`.

## Cost

`init` needs the API of that lowest host to answer.
