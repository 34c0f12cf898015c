# This workflow has not been run yet, because the repository has not been hosted on GitHub.
# Its jobs run only scripts and commands that also work on a developer's machine.
name: test

on:
  push:
    branches: [main]
  pull_request:
  # New advisories appear without any change to the code.
  schedule:
    - cron: "17 4 * * 1"

permissions:
  contents: read

env:
  CARGO_TERM_COLOR: always

jobs:
  test:
    runs-on: ubuntu-latest
    # On Debian, scripts/test can fetch everything else that it needs.
    container: rust:1.95-bookworm
    timeout-minutes: 90
    steps:
      - uses: actions/checkout@v4
      - uses: Swatinem/rust-cache@v2
        with:
          cache-directories: .tools
      - uses: mamba-org/setup-micromamba@v2
      - run: scripts/test

  production-build:
    runs-on: ubuntu-latest
    container: rust:1.95-bookworm
    timeout-minutes: 60
    steps:
      - uses: actions/checkout@v4
      - uses: Swatinem/rust-cache@v2
      - run: rustup component add llvm-tools
      - run: LLVM_PROFDATA=$(rustc --print target-libdir)/../bin/llvm-profdata scripts/check-dist

  packaged-sdks:
    runs-on: ubuntu-latest
    container: rust:1.95-bookworm
    timeout-minutes: 60
    steps:
      - uses: actions/checkout@v4
      - uses: Swatinem/rust-cache@v2
      - run: apt-get update && apt-get install -y --no-install-recommends jq mono-mcs npm
      - uses: mamba-org/setup-micromamba@v2
      - run: scripts/check-guide
      - run: cargo test -p ironfield --test clients bevy -- --ignored

  # These tests make network namespaces, which a container may not.
  raw-sender:
    runs-on: ubuntu-latest
    timeout-minutes: 30
    env:
      CARGO_TARGET_X86_64_UNKNOWN_LINUX_GNU_RUNNER: sudo -E
    steps:
      - uses: actions/checkout@v4
      - uses: Swatinem/rust-cache@v2
      - run: cargo test -p ironfield-server-net --test raw_sender --test xdp -- --ignored
      - run: cargo test -p ironfield --test league xdp -- --ignored

  dependencies:
    runs-on: ubuntu-latest
    steps:
      - uses: actions/checkout@v4
      - uses: EmbarkStudios/cargo-deny-action@v2

  # Games run on these systems, and the servers do not.
  sdk:
    strategy:
      matrix:
        os: [macos-latest, windows-latest]
    runs-on: ${{ matrix.os }}
    steps:
      - uses: actions/checkout@v4
      - uses: dtolnay/rust-toolchain@1.95.0
      - run: cargo build --locked -p ironfield-client -p ironfield-client-c
      - if: matrix.os == 'macos-latest'
        run: rustup target add aarch64-apple-ios && scripts/package-sdks unity --target aarch64-apple-ios
