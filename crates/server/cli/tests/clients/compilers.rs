//! Builds programs in C and C# into a test's folder, against the library that Cargo has put beside the test.

use crate::{Running, in_repository};
use std::process::Command;

fn libraries() -> String {
    std::env::current_exe().unwrap().parent().unwrap().display().to_string()
}

pub fn compile_c(running: &Running, example: &str) {
    let mut cc = Command::new("cc");
    cc.current_dir(in_repository("crates/sdk/c"))
        .args([
            "-std=c99",
            "-Wall",
            "-Wextra",
            "-Werror",
            "-Iinclude",
            &format!("examples/{example}.c"),
        ])
        .args(["-L", &libraries(), &format!("-Wl,-rpath,{}", libraries()), "-lironfield_c", "-o"])
        .arg(running.dir.path().join(example));
    assert!(cc.status().unwrap().success());
}

pub fn c_command(running: &Running, example: &str, arguments: &[&str]) -> Command {
    // Cargo's search path may lead to an older build of the library.
    let mut command = Command::new(running.dir.path().join(example));
    command.env_remove("LD_LIBRARY_PATH").args(arguments);
    command
}

/// Compiles the Unity package's code with Mono, and a program whose `Main` is in the class `name`. A public item without a
/// documentation comment is a warning, and so fails the build.
pub fn compile_csharp(running: &Running, name: &str, sources: &[&str]) {
    let folder = running.dir.path().display();
    let mcs = |options: &[String], sources: &[&str]| {
        let mut mcs = Command::new("mcs");
        mcs.current_dir(in_repository("")).arg("-warnaserror").args(options).args(sources);
        assert!(
            mcs.status().expect("Mono's compiler is installed (apt install mono-mcs)").success()
        );
    };
    let library = format!("{folder}/Ironfield.dll");
    mcs(
        &[format!("-out:{library}"), format!("-doc:{folder}/Ironfield.xml")],
        &["-target:library", "-unsafe", "unity/Runtime/*.cs"],
    );
    let main = format!("-main:Ironfield.Samples.{name}");
    mcs(&[format!("-r:{library}"), format!("-out:{folder}/{name}.exe"), main], sources);
}

pub fn csharp_command(running: &Running, name: &str, arguments: &[&str]) -> Command {
    let mut mono = Command::new("mono");
    mono.env("LD_LIBRARY_PATH", libraries()).env("LC_ALL", "C.UTF-8");
    mono.arg(running.dir.path().join(format!("{name}.exe"))).args(arguments);
    mono
}
