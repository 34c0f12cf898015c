# An order that had been carried out got a 409 because of its own retry

**State:** fixed. **Found by:** an independent review (N6).

## How it showed

An order to resume was slow in a failover, and its caller sent it again at another node. The retry got a 200. The first, which had really
resumed the match, was told that another order had come first.

## Cause

It came with [the count of orders](an-answered-order-ran-again.md). The retry raised that count too, and the room took the first node's
second copy for a repeat only if the count had risen by exactly one.

## Fix

The room remembers where the present run of equal orders began. A copy of any of them is a repeat, while the match is still as it asked.

If a different order follows before the answer, the first still gets a 409, since that order stands. [The documents](../../docs/backend/officials.md)
no longer say that it then never had an effect.

## Test

`an_order_that_was_carried_out_is_not_called_overtaken_by_its_own_retry`.

## Cost

The room's checkpoint has one more number.
