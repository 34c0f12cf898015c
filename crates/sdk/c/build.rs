//! Keeps the shared library loaded after `dlclose`. A lookup of a name cannot be cancelled, so its
//! thread may outlive the client, and would crash the game if its code were unmapped.

fn main() {
    if std::env::var("CARGO_CFG_TARGET_OS").is_ok_and(|os| os == "linux" || os == "android") {
        println!("cargo::rustc-link-arg-cdylib=-Wl,-z,nodelete");
    }
}
