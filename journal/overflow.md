# Sharing a large audience, and who connects where in the league

## The problem

`league.toml` has audiences of about 15,000, 7,000 and 4,500, in cells of five two-core hosts with no gateways. Passes overflowed
only to gateways, so one such host would have had 3,000 spectators. The load tester hid that by sending each spectator to its own
machine's edge. An independent review's model showed that this fails about 28,000 joins on 1,000 machines: a match has at most 256
feeds, and an edge serves at most 16 other cells.

## The choice

Each edge has a share of one audience: 1,000 for a gateway, and 200 for each edge thread of a host. What exceeds the shares of the
match's cell goes to other cells, in an order drawn from the match's id, gateways first. So every node picks the same edges without
talking to any other. A cluster of one cell, such as `final.toml`'s, is unchanged.

- **A host's share is 200 and not 400,** because two audiences do meet. Avoiding that would need a coordinator across cells, or loads
  in the lists of members. The price is 75 feeds for the largest match.
- **A pass that leads abroad falls back abroad.** Otherwise every slow first packet would send a spectator to the match's own cell.
- **A cell that refuses is left out, and its spectators are drawn again.** Before, a full home cell failed the request even when
  other cells had room.
- **The matchmaker must state `audience`.** If the edges only grew with the passes issued, the first five would get about
  1,000 × (1 + ln 15) = 3,700 spectators between them.

A test issues all 200,000 passes for 1,000 hosts. No host gets over 260 of one match, the median host has 145 spectators and the
worst 743, and no edge is listed for more than 3 other cells. The worst host is one where several audiences meet.

## The load tester

A spectator of another cell's match follows its pass. A tenth of the players roam, by whole matches, because a match's players
share an edge. Each home shard rounds up to a whole match, so the share is 10 to 10.5% at the full load and more at a small one.

A shard calls another cell 12 to 26 s, and again 3 s, before a spectator asks, but at most once in 8 s for a match. The path to the API is then warm.
The path to the spectator's edge is not warmed, since only the pass names it.

Planning for 1,000 shards takes a shard 0.2 s of CPU and 36 MB. It connects to an API only when it calls it. Replays are fetched from
the shard's own cell, so they need no shared archive.

## Rehearsals

All ran on one 32-core machine that other work kept busy, over UDP and TLS, with `rehearse`'s three faults.

| Hosts | Matches | Spectators; of the largest match | Failed joins | Join p99, ms | Command p99, ms |
|---|---|---|---|---|---|
| 10 | 600 | 126 | 0 | 105 | 110 |
| 200 | 1,200 | 16,000; about 5,000 | **6,667** | 67,000 | 826 |
| 200 | 300 | 8,000; about 5,000 | **6,364** | 80,000 | 249 |
| 40 | 600 | 5,300; about 4,700 | 0 | 95 | 109 |
| 200, with searches spread out | 300 | 8,000; about 5,000 | 0 | 718 | 113 |

In the two failed runs 600 to 800 threads were waiting for a core. The API's thread has a low priority, so requests in the most
watched cells took over 3 s and were abandoned, and the matchmakers' retries kept it so. At that time every spectator also caused up
to two searches until one had succeeded. The last run had the limit on those searches, but also a quieter machine, so it does not show
which of the two mattered. A cell whose API had fallen behind a crowd did not catch up, which has since been [fixed](bugs/api-stayed-behind-a-crowd.md). At 125 passes a second, which is the rate of
the league's largest match, each of five hosts spent about 4% of a core on its API.

The two runs that failed were made again at e9a22610, three times each, on a 32-core virtual machine that ran nothing else, with the hosts' data in memory. **No join failed, and no promise broke.**
The cores were 69 to 84% busy, and waited 89, 6 and 103 s for real ones in the three rounds. The older build was not run there, so this does not show which fix mattered, or whether the machine did.

| Hosts | Matches | Spectators | Failed joins | Join p99, ms | Command p99, ms | Longest failover gap, ms |
|---|---|---|---|---|---|---|
| 200 | 300 | 7,949 | 0, 0, 0 | 128, 124, 126 | 108, 108, 108 | 129, 156, 111 |
| 200 | 1,200 | 15,909 | 0, 0, 0 | 130, 125, 143 | 109, 109, 110 | 190, 199, 168 |

The larger run was made twice more, at 856d1ad6 and 716e545c, on such machines, whose cores waited 76 and 14 s. It had 200 hosts, 1,200 matches and about 15,900 spectators. **No join failed, and no promise broke.**
The join p99 was 149 and 129 ms, the command p99 110 in both, and the longest failover gap 152 and 179. The earlier runs' flags were not recorded, so these were chosen to give the same sizes:

```sh
LOAD=0.02 deploy/league/rehearse /dev/shm/rehearsal 200 --set spectators.0.count=2000000 --set spectators.1.count=2000000 \
    --set spectators.1.zipf=2 --set 'spectators.0.join_s=[0,40]' --set 'spectators.1.join_s=[0,40]'
```

## Looking up the other cells

At first each request for passes asked every cell whose list it lacked, and waited for the slowest. An independent review worked out that, with slow first packets, the most
watched match would start 3,000 lookups a second. One task now looks each cell up. A request waits only in the first second after a cell came to be wanted, and then leaves it out.

With that change, 40 two-core VMs at full load had nearly 4,000 spectators join one match in 30 s, which is about the league's highest rate. Meanwhile a host of that cell lost power, and one of
another cell was frozen. No join failed, their p99 was 203 ms, and every promise held. The shards were given `--set spectators.1.zipf=5 --set 'spectators.1.join_s=[0,30]' --set 'spectators.0.join_s=[0,60]' --set duration_s=70`.

When an API has fallen behind a crowd, these may each ask more of it: the load tester's second request after 200 ms and its retries without
back-off, a late answer to a ping being taken for death, calls to a leader that are repeated every 50 ms, and room that an abandoned request has reserved.
