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
and prediction. Deflating with Zopfli took 6 kB off that. A test
holds it to 120. The other has `adjudicate` and `checkDeterminism`, which run in a backend or a test, and a bundler drops it unless one is imported.
**A bundle with both is about 175 kB, which is over the aim.** Before gzip, B-trees take 24 kB of it and reading JavaScript's objects about as much.

The standard library's flags are unstable. `scripts/tool` pins the compiler, so they cannot change under us. A panic has no message in a page.

## Loading

The module is a string in the script, and is compiled at the first call. So no bundler needs a plugin, no server a media type, and no caller a promise.
It is deflated before it is put in Base64, because gzip then recovers nearly all that Base64 adds. The price is that a page's Content Security Policy must
allow `'wasm-unsafe-eval'`, that a server's Brotli gains nothing, and that the first client takes longer to make.

## What a browser needed in the core

A WebSocket says nothing until all its handshakes are over, and a browser opens one at a time to each address. The port's rules for that moved to
`route/browser.rs`, behind `Config::browser`.

The port also threw turns away above 16 MiB, and asked for them again, since its parsed turns cost 512 bytes each. That case is deleted. The core keeps
a turn in about 110 bytes or its length, up to twice what a match may have. WebAssembly's memory never shrinks, and all clients of one thread share 4 GiB.

## The console

`cargo run -- dev` must serve a console with no Node, so its bundle is committed, and a test finds a stale one. With the core inside, every change to the Rust
client would have failed that test. The core is therefore a file of its own, of which only the interface is compared. The console's tests play real
matches with it, so one that is too old to work fails them.
