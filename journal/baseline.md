# The baseline

*Partly overtaken. The data path has since been rebuilt: see [fan-out.md](fan-out.md) and [replica-cost.md](replica-cost.md). [docs/performance.md](../docs/performance.md) has the present figures.*

The first version that ran `workloads/steady.toml` is commit `df3707c`, tagged `baseline`. Later versions
are measured against it. Nothing had been tuned.

    cargo build --release && target/release/ironfield league workloads/steady.toml --out out/steady

Three hosts with two threads each, 3,000 matches of five players over TCP, 30 s. This was its first run, and
there was only one. Hosts and bots shared 16 cores of a 32-core virtual machine, whose other cores and disk
were busy compiling. Compare it with another commit only by running both back to back.

| Figure | | Bound |
|---|---|---|
| `violations` | 0 | |
| `command_p50_ms`, `command_p99_ms`, `command_p999_ms` | 65.6, 116.8, 122 | p99 at most 130 |
| `smooth_share` | 1 | at least 0.999 |
| `slots_closed_min` | 0.9998 | at least 0.995 |
| Inputs offered, delivered, refused | 1,124,651, all, 0 | none refused |
| `unplanned_elections` | 0 | 0 |
| **`server_cpu_us_per_match_turn`** | **82.75** | |
| `matches_per_core` | 1,204 | |
| `server_rss_mb`, `server_disk_mb` | 398, 332 | |
| `bot_cores` | 2.86 | |

`check-history` found P2 to P7, P9, P10, P14 and P18 exercised and held. `fsync_p99_ms` is missing: at that
commit `/metrics` was empty, because the crates and the exporter used different versions of one library.
The times include up to 2 ms at each end for which a bot's thread sleeps (`league.md`).
