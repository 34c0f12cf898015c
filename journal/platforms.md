# Libraries for every platform

## The problem

The Unity package had one Linux library, so no studio could ship with it. A review showed that the unchanged C library played under Wine and qemu,
but it needed three cross-compilers from Debian, a fourth for macOS, and recipes that were run by hand.

## One cross-compiler

| Option | Why not, or why |
|---|---|
| Each platform's own machine | Nothing could be run or tested from one checkout. It remains the way for Android and iOS |
| MinGW and GCC's cross-compilers, with Zig for macOS | They need root to install, and a Linux library then needs the builder's glibc |
| Zig for all, through `cargo-zigbuild` (chosen) | Two packages from PyPI, and a Linux library needs only glibc 2.17 |

conda-forge has this version's standard library for few targets, so it is built from source, by the compiler that `scripts/tool` already pins for the web.
That makes a target cost about five minutes of one core.

We first gave one Cargo all the targets, so that they would share build scripts. `cargo rustc --crate-type` refuses that, and the static library needs it.
Each target now has a Cargo and a folder of its own, and they run at once. The linker's flags moved to the C crate's build script.

Unity installs a package from a git URL only with what is committed there, and we do not commit libraries. So the script makes a second repository of one commit, and
the release workflow pushes that as a tag. Unity's Linux player has no ARM version, so that library is only in the C package.

## The test

`scripts/platforms` waits for conditions and judges no time, since qemu and Wine start slowly on a busy machine. Its cell is `dev --listen`, so it tests that too.
Its short form plays the same match, and only leaves out the libraries that cannot run. Wine 8 lacks `ProcessPrng`, from which Rust takes random numbers, so the test supplies one of two lines. Windows 10 has it.

With no library built yet, the short form took 150 s and 23 minutes of processor time, in one run on 32 cores at a load of 71. With them built it took 47 s.

## Godot

The extension wraps the Rust SDK with the `godot` crate. A wrapper of the C library would have needed Godot's C++ bindings, which no registry has. The crate is under MPL-2.0,
which `deny.toml` does not allow in the SDKs, so the extension is a workspace of its own and its README says so.

Godot 4 is in neither Debian 12 nor conda-forge, and its source was too large to bring to the machine that we had. **So the extension has never been loaded.** It passes
dictionaries, not classes, to keep small the code that nobody has run.

## Not done

The C library does not build for Emscripten, which Unity's and Godot's web exports need. A prototype of 197 lines played in Chromium, in 207 kB gzipped, without broadcasts or hidden tabs.
