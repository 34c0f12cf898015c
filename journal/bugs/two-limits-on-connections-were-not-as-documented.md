# A request beyond its key's share was cut off after 20 s, and a stalled download never was

**State:** fixed. **Found by:** an independent tester of the documents' promises.

## How it showed

A slow request on a connection beyond its key's share got no answer, though an upload has five minutes. A download that nobody read still had its connection after 160 s.

## Cause

A connection that was not kept had 20 s, whether or not it had shown a key. A stalled download ended only the task that read the file, and nothing timed the blocked write.

## Fix

Such a connection may take five minutes more while its key is current. It still makes way for newer ones. A write to a client fails after 30 s without progress.

## Test

`a_slow_request_beyond_its_keys_share_of_connections_is_answered`, `a_client_that_stops_reading_loses_its_connection`.

## Cost

None.
