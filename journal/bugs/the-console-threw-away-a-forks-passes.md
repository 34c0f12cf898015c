# The console threw away a fork's passes

**State:** fixed. **Found by:** an independent test of the console in a browser.

## How it showed

An official had to reissue each seat of a fork, which withdrew its snapshot.

## Cause

The page kept only the fork's id from the answer.

## Fix

The tab keeps the passes, and the match's page shows each until it is revoked. A reissue's question says what it does to snapshots.

## Test

`web/test/officials.test.ts`.

## Cost

Passes are in the tab's session storage, beside the API key, until it is closed or signed out.
