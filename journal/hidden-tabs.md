# Playing on in a hidden tab

**The problem.** A browser gives a hidden page no animation frames, and Chromium slows its timers to one a minute. An
independent review found two consequences. The loop in the SDK's README stopped playing, so the match paused for that
player. And the client reconnected only from its timer, so it missed a failover for two minutes and was dropped.

| Option | Why not, or why |
|---|---|
| Tell games to add a timer | The guide did. In the runs below, a page's own timer slept for 60 s at a time. |
| Tick on each WebSocket message | That needs no worker, but a silent edge sends no message, and that is when the tick is needed. |
| Run the whole client in a worker | Every call of the game would become asynchronous, and the game's own loop would still stop. |
| **A worker that only keeps time** | A worker's timers and messages are not slowed. The API stays as it was. |

The worker exists only while the page is hidden. It answers each message after 20 ms and has no interval of its own, so
ticks cannot pile up behind a busy page and run ahead of the socket's messages. A `Runner` advances on the same ticks,
because a client that stays connected and plays nothing still holds up its match. The price is that a Content Security
Policy must allow `worker-src blob:`.

## Measured

Chromium ran in a window with its default flags, and another tab was put in front of the game's. The game used only the
README's loop. After 10 minutes and 24 s hidden, the host that was its edge was taken away.

| The host got | The page played from another edge after | Gaps over 250 ms in the next minute |
|---|---|---|
| SIGKILL | 107 ms | None |
| SIGSTOP | 424 ms | None |

The opponent never saw the match pause, or the seat lag. In the fourth minute of both runs, a spell of load on the machine
caused a few gaps of up to 0.7 s, which the opponent in Node had too.

A browser under automation never hides a tab. So the test in the suite tells the page that it is hidden, and takes away
its timers and frames altogether. Without the worker, that page stopped playing at once.
