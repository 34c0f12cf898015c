# One client, written once

## The problem

The TypeScript SDK repeated 4,100 lines of the Rust client's rules, and 41 of its last 43 commits had changed both.
Lean turns and prediction were about to be written twice too. The aim was the Rust core behind the same TypeScript
interface, in at most 120 kB gzipped, with no `await init()` and no Rust for whoever installs the package.

The two had also drifted. Run against the Rust core, five of the port's tests failed on one difference: the protocol says that a
`Bye`'s detail *begins* with `superseded:`, and Rust wanted the server's whole sentence.

## Size

Each figure is the WebAssembly alone, after `gzip -9`. The port was 34.5 kB, with its libraries.

| Build | kB |
|---|---|
| One module, `opt-level = "z"`, full link-time optimisation | 155.0 |
| The same after `wasm-opt -Oz`, `-Os` or `-O3` | 154.4 to 154.8 |
| With the standard library built for size, and panics that only trap | 129.8 |
| The same after the best of seven `wasm-opt` recipes, and then with Zopfli | 128.2, and about 122 |
| The same with `xz` | 107 |
| The session alone, and replays with the referee alone | 83.3 and 75.8 |

We had guessed that `wasm-opt` would gain a tenth. It makes the file 6% shorter and the gzipped file no shorter, so the build does without it.
`xz` would fit everything, but needs a decoder in JavaScript that runs before every first frame. That would meet the number and help no player.

So there are two modules. One has all that a page uses: the session, the viewer and `readReplay`. With its JavaScript that came to 106 kB, and to 114 with lean turns
and prediction. Deflating with Zopfli took 6 kB off that. WebTransport added 4. A test
holds it to 120. The other has `adjudicate` and `checkDeterminism`, which run in a backend or a test, and a bundler drops it unless one is imported.
**A bundle with both is about 175 kB, which is over the aim.** Before gzip, B-trees take 24 kB of it and reading JavaScript's objects about as much.

The standard library's flags are unstable. `scripts/tool` pins the compiler, so they cannot change under us. A panic has no message in a page.

## Loading

The module is a string in the script, and is compiled at the first call. So no bundler needs a plugin, no server a media type, and no caller a promise.
It is deflated before it is put in Base64, because gzip then recovers nearly all that Base64 adds. The price is that a page's Content Security Policy must
allow `'wasm-unsafe-eval'`, as our own console found out, that a server's Brotli gains nothing, and that the first client takes longer to make.

## Speed

`web/test/benchmark.ts` in Node 20, the port and the core in turn, three times. The machine was busy (load 130 on 32 cores), so only
the large differences mean anything. Times are in ms, for a whole match of 36,000 turns with 8 seats, or of 6,000 turns with 160.

| | The port | The core |
|---|---|---|
| The first client, which compiles the module | 5, 4, 7 | **31, 28, 50** |
| Playing live at 60 frames a second, 8 seats | 967, 927, 945 | 538, 691, 507 |
| Catching up, 8 seats | 789, 808, 682 | 387, 323, 246 |
| `readReplay`, 8 seats | 662, 632, 799 | 282, 185, 148 |
| `adjudicate`, with a game that does nothing, 8 seats | 180, 207, 137 | **295, 288, 358** |
| Playing live, 160 seats | 650, 543, 398 | 273, 414, 520 |
| Catching up, 160 seats | 257, 310, 218 | 232, 293, 269 |
| `readReplay`, 160 seats | 460, 369, 328 | **469, 638, 495** |
| `adjudicate`, 160 seats | 123, 128, 115 | **349, 580, 323** |
| 1,000 inputs | 26, 29, 12 | 3, 15, 5 |
| Saving 1 MiB ten times | 60, 46, 24 | 22, 44, 24 |

At first serde made every turn, and crossed the boundary for each field. In one run each, `readReplay` then took 476 ms for 8 seats and 749 for 160, and with
one call for each item 132 and 467. We did not profile further. The likely reasons for what is slower: the core is compiled for size and walks a turn's items several times,
and `adjudicate` checks the hash chain again, since it is given objects that may have been changed.

## What a browser needed in the core

A WebSocket says nothing until all its handshakes are over, and a browser opens one at a time to each address. The port's rules for that moved to
`route/browser.rs`, behind `Config::browser`.

The scripted edges took bytes before they had opened, which a real WebSocket refuses. So every scripted test passed while the first standby against a real host threw. They now refuse too.

The port also threw turns away above 16 MiB, and asked for them again, since its parsed turns cost 512 bytes each. That case is deleted. The core keeps
a turn in about 110 bytes or its length, up to twice what a match may have. WebAssembly's memory never shrinks, and all clients of one thread share 4 GiB.

## The console

`cargo run -- dev` must serve a console with no Node, so its bundle is committed, and a test finds a stale one. With the core inside, every change to the Rust
client would have failed that test. The core is therefore a file of its own, of which only the interface is compared. The console's tests play real
matches with it, so one that is too old to work fails them.
