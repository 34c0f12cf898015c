# A first day: an independent review

A reviewer who wrote none of it took a fresh clone and followed the README, the guide and the runbook
as written. The machine was busy throughout.

## What tripped them up

| Where | What happened | Now |
|---|---|---|
| The README's first command | **It did not start.** The simulator had added a second program, so `cargo run` could not choose. Every test ran the binary by its path. | `default-run`, and a test for it |
| `scripts/test` | It stopped at an unformatted file. | Formatted |
| `scripts/test` | On Debian 12 it would have installed Node 18, and `web/` asks for 20.19. A minimal Rust lacks rustfmt and clippy. Nothing compiled `fuzz/`. | It fetches them, and checks `fuzz/` on stable Rust (13 s) |
| Guide | `curl -s` saved an error as the replay of a match that had not ended. | `curl -fsS`, and it says when |
| Runbook | The example certified one address of three, so `curl` refused the other two. It never said to install the binary. | Added |
| Runbook | Rotation said to copy the whole directory, which would put `authority.key` on every server. So did the command. | Both say to leave it out |
| Runbook | A host that was given up stays so when it restarts, and `health` keeps failing. `accept-loss` gives a host up too. | It names `give-up --undo` |
| Protocol | A ticket was said to be good for any number of connections, but a second displaces the first. | Corrected |

## What worked

- `dev`: turns and hashes, the console's link, a killed host, and Ctrl-C, which left no process and no folder.
- The guide in Rust and TypeScript, as examples and as new projects pasted from the page.
- A cluster with TLS from `deploy/host.toml`: a wiped host, a lost majority, `accept-loss`, adding,
  removing and draining. One match lived through a rolling restart, a lost majority and the rotation of
  all four keys, and both players ended on one hash. They used TCP; trunks and the API used TLS.
- Some fifty wrong settings and requests. Nothing crashed, and the refusals were in words, except that
  a wrong HTTP method gets a 405 with no body. A host does not object to having no port for clients,
  or to a `cell` other than the one it last ran in.
- `scripts/test` on two cores, already built, with Node 18 first on the path: 317 Rust and 34
  TypeScript tests in 283 s. `fuzz/run 5`: 16 targets, no failure.

Not tried: systemd, etcd by hand, an upgrade between two different versions, and a machine that really
lacks Python, npm, Chromium, rustfmt or clippy.

## Two fault tests that changed after they failed

Both changed in c8fe5f7, and both are at least as strict as before.

**Corrupt segments** (`disks.rs`) used to wait until the count of segments fetched from peers reached
the number of damaged files, and once timed out. The author's guess was right. A segment is written
before the checkpoint that names it, and the test kills the host as soon as the file appears. The
replica then cuts that segment again from the copied log, which is no fetch. With both paths logged,
the count fell short in 4 runs of 20 at the old timing, and in 9 of 10 when the kill came sooner. Each
time the newest segment had been cut again, and every file was sound. The count was also too lax: in 6
of the 30 runs it included a segment that had never been damaged. The test now reads every file. It fails
if the replica ignores damage to all segments, or to only one.

**Descriptors** (`limits.rs`) used one spectator's ticket for every connection. Each now displaces the
one before, so the edge never fills: that version was still looping after 130 s. The new one keeps every
old assertion and adds two. It fails if any one of the three shares (API, trunk port, clients) is lifted.
