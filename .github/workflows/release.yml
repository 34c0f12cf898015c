# Packages the SDKs for every platform when a version is tagged. This workflow has not been run yet,
# because the repository has not been hosted on GitHub. docs/games/platforms.md says what has been.
name: release

on:
  push:
    tags: ["v*"]

permissions:
  contents: read

jobs:
  android:
    runs-on: ubuntu-latest
    steps:
      - uses: actions/checkout@v4
      - uses: dtolnay/rust-toolchain@1.95.0
        with:
          targets: aarch64-linux-android,armv7-linux-androideabi
      - run: |
          bin=$ANDROID_NDK_LATEST_HOME/toolchains/llvm/prebuilt/linux-x86_64/bin
          export TARGET_AR=$bin/llvm-ar
          export CC_aarch64_linux_android=$bin/aarch64-linux-android24-clang
          export CC_armv7_linux_androideabi=$bin/armv7a-linux-androideabi24-clang
          export CARGO_TARGET_AARCH64_LINUX_ANDROID_LINKER=$CC_aarch64_linux_android
          export CARGO_TARGET_ARMV7_LINUX_ANDROIDEABI_LINKER=$CC_armv7_linux_androideabi
          scripts/package-sdks c godot --target aarch64-linux-android --target armv7-linux-androideabi
      - uses: actions/upload-artifact@v4
        with:
          name: android
          path: target/sdks/libraries/*-android*/*

  ios:
    runs-on: macos-latest
    steps:
      - uses: actions/checkout@v4
      - uses: dtolnay/rust-toolchain@1.95.0
        with:
          targets: aarch64-apple-ios
      - run: IPHONEOS_DEPLOYMENT_TARGET=13.0 scripts/package-sdks c --target aarch64-apple-ios
      - uses: actions/upload-artifact@v4
        with:
          name: ios
          path: target/sdks/libraries/*-ios/*

  publish:
    needs: [android, ios]
    runs-on: ubuntu-latest
    permissions:
      contents: write
    steps:
      - uses: actions/checkout@v4
      - uses: dtolnay/rust-toolchain@1.95.0
      - uses: mamba-org/setup-micromamba@v2
      - run: sudo apt-get update && sudo apt-get install -y --no-install-recommends wine wine64 qemu-user libc6-arm64-cross
      - run: CHROMIUM=$(command -v google-chrome) scripts/platforms
      - uses: actions/download-artifact@v4
        with:
          path: target/sdks/libraries
          merge-multiple: true
      - run: >-
          scripts/package-sdks --desktops --prebuilt aarch64-linux-android --prebuilt armv7-linux-androideabi
          --prebuilt aarch64-apple-ios
      # Unity installs the package from this repository's URL, followed by #upm/ and the version's tag.
      - run: |
          git fetch target/sdks/com.ironfield.client.git upm
          git push origin "FETCH_HEAD:refs/tags/upm/$GITHUB_REF_NAME"
      - working-directory: target/sdks
        env:
          GH_TOKEN: ${{ github.token }}
        run: |
          for package in c godot; do tar -czf "ironfield-$package.tar.gz" "$package"; done
          gh release create "$GITHUB_REF_NAME" --verify-tag ironfield.tgz ironfield-*.tar.gz rust/*.crate
