//! Gives the shared library what each platform's loader needs.

use std::env::var;

fn main() {
    let link = |flag: &str| println!("cargo::rustc-link-arg-cdylib=-Wl,{flag}");
    let os = var("CARGO_CFG_TARGET_OS").unwrap_or_default();
    // Keeps the library loaded after `dlclose`. A lookup of a name cannot be cancelled, so its
    // thread may outlive the client, and would crash the game if its code were unmapped.
    if os == "linux" || os == "android" {
        link("-z,nodelete");
    }
    // Only a package has a SONAME, since Cargo makes no file of that name.
    println!("cargo::rerun-if-env-changed=IRONFIELD_SONAME");
    match (os.as_str(), var("IRONFIELD_SONAME")) {
        ("linux", Ok(soname)) => link(&format!("-soname,{soname}")),
        // Newer phones have pages of 16 KiB.
        ("android", _) => link("-z,max-page-size=16384,-soname,libironfield_c.so"),
        ("macos", _) => link("-install_name,@rpath/libironfield_c.dylib"),
        _ => {}
    }
}
