# Viewers stayed at a cache whose origins hung

**State:** fixed. **Found by:** an independent test of the clients.

## How it showed

200 viewers stood at one turn for a minute, with no notice, though their second cache was sound.

## Cause

nginx gave everyone the old head while one request waited for the origins, with no limit. That looks like a pause.

## Fix

Once the head has stood for 5 s, a viewer asks another cache for it, and moves if that is ahead. The shipped nginx has the time in a head's cache key, so none is served for over 10 s. `stale-while-revalidate` would bound it too, but browsers obey that header, and would show each head a poll late.

## Test

`a_viewer_leaves_a_cache_whose_head_is_stuck_but_stays_through_a_pause` in `crates/sdk/rust/tests/session/viewer.rs`, and its twin in `web/test/viewer.test.ts`. For nginx, `nginx_does_not_hide_origins_that_hang_nor_let_one_address_fill_their_queues`.

## Cost

In a pause, a viewer with several caches makes one more request every 5 s. Those who ask just as it ends may use another cache for two minutes.
