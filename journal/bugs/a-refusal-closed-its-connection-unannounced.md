# A refusal closed its connection without saying so

**State:** fixed. **Found by:** a test that failed now and then.

## How it showed

After a 413, the client's next request on the same connection got no answer.

## Cause

An HTTP/1 connection ends if the rest of a refused body cannot be read at once. That became usual when kept connections got a ration, and the answer did not announce it.

## Fix

A refusal of a request with a body of over 256 bytes has `Connection: close`.

## Test

`a_client_whose_long_body_is_refused_is_told_that_its_connection_ends`.

## Cost

Such a caller must connect again, even if its body had been read.
