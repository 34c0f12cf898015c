# `health` and `drain` missed a cut between two hosts' APIs

**State:** fixed. **Found by:** an independent test of the promises.

## How it showed

The API's port was blocked between hosts 1 and 2. At host 3, `health` passed and `drain 3` succeeded. Once it had stopped, creates and orders got 503s.

## Cause

Only the paths from the host that gathered the reports were checked.

## Fix

Each report names the hosts whose API did not answer that node. One that has given a report itself is a problem, and the two do not count as a majority that would stay.

## Test

`no_host_can_go_while_the_other_two_cannot_call_each_other`.

## Cost

A report has one more field in format 3. Older nodes name no host, and a host is not named in its first 10 s. `health` can fail for a second or two longer after a cut has healed.
