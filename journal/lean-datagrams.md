# A leaner datagram path

## The problem

Each turn was written to its connection, which was queued, asked for a packet, and had that copied twice. Each packet received queued its connection again, raised an event, and was copied to a buffer to be read.
A connection's memory is cold every time.

## Each change

`cargo run --release -p ironfield-transport-udp --example turn_cost 3000` empties the caches between turns. These are three runs of each, side by side, without link-time optimisation,
on a machine so busy that everything took about half as long again. Only the ratios mean much.

| Change | ns a turn sent | ns a packet received |
|---|---|---|
| Sealed in the batch, and bytes offered from their packet | 1,160, 1,195, 1,227 | 1,327, 1,363, 1,374 |
| A smaller connection and smaller records of flights; times in nanoseconds; the time of loss kept | 1,176, 1,177, 1,186 | 1,199, 1,215, 1,238 |
| A player's sending key kept expanded | 932, 942, 973 | 1,211, 1,224, 1,243 |
| Loading three connections ahead, and not two | 903, 969, 981 | |

The first row has no figure from before it, since the example needs its interface. Packets that wait in the queue, as duplicates do and all do under a limit, fell from 1,836, 1,949 and 1,960 ns to 1,269, 1,274 and 1,294 once the queue was loaded ahead.

We had guessed that a kept key would take longer to load than to expand. Loaded ahead, it saves a fifth. It costs 544 bytes for a connection that is sent turns, and nothing for a standby.

| Sealing 56 bytes, with warm caches | Key expanded each time, ns | Key kept |
|---|---|---|
| `ring` | 366 | **150** |
| `aes-gcm` 0.11 | 510 | 308 |
| `graviola` 0.4 | 5,525 | |

## Packets that need not be sent

At ten turns a second, five seats are sent 5.1 packets a turn and send 1.6. Standbys are 0.1 of each, so we left them alone.

Large turns were different: above 512 bytes outstanding, a client acknowledged every packet. That is every turn of 200 bytes at 30 a second and 80 ms. Such turns now share an acknowledgement.
With 160 seats at 30 turns and 30 inputs a second, packets received fell from 370 and 366 a match-turn to 163 and 169, of which 160 carry inputs.
The price is that a path's first lost packet may be noticed up to 45 ms later. After that the path counts as lossy, and is treated as before.

The socket hands such a turn's packets to the kernel as one message. Messages fell from 322 to 162 a match-turn, and edge threads from about 2,900 µs to 2,490, in single runs that had other changes too.
A veth passes the message on whole, as only some cards would.

## Memory

Reserving the table of connections, and freeing the buffer that held a hello, took a match from 155 KB to 151, in one run of each. That pays for the kept keys.
Runs differ by 5 KB. The whole server took 147 to 151 KB after this work, 144 before it, and 137 to 139 at `d10dfc9b`.

## What we did not do

- **Repeat from the room's ring, with no copy for each connection.** A seat's stream also has its own receipts, so its offsets are not the ring's. The copy is one or two cache lines, and we guess 40 ns.
- **A second, smaller state for connections that are in order.** A send still touches about ten adjacent lines, where two might do. Shrinking the connection gained nothing for sending, and every acknowledgement needs the rest.
  It would also mean two versions of the rules for loss.
- **Our own AES-GCM for four seats at once.** It would save about 90 ns a packet, and nobody has audited it.

## What is left

On the busy machine, the whole server on ordinary sockets showed no gain beyond the noise. Over 40% of an edge thread is the kernel's sending, which none of this changes.

Sealing alone is 150 ns, and the whole send is about six times that. The profile is flat. Our guess is that most of the rest is waiting for four separate pages: the connection, its bytes, its flights and its key.
