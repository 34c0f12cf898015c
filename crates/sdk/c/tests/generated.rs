//! The files that are generated from this crate. `BLESS=1` writes them.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

fn in_crate(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(path)
}

fn entries(folder: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::from_iter(fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()));
    paths.sort();
    paths
}

fn assert_is_current(path: &str, generated: &[u8]) {
    if std::env::var_os("BLESS").is_some() {
        fs::write(in_crate(path), generated).unwrap();
    }
    assert!(fs::read(in_crate(path)).unwrap() == generated, "{path}: run again with BLESS=1");
}

#[test]
fn the_header_is_what_the_code_generates() {
    let config = cbindgen::Config::from_file(in_crate("cbindgen.toml")).unwrap();
    let builder = cbindgen::Builder::new().with_config(config).with_src(in_crate("src/lib.rs"));
    let mut generated = Vec::new();
    builder.generate().unwrap().write(&mut generated);
    assert_is_current("include/ironfield.h", &generated);
}

/// The enums are part of the C# interface. The structs have pointers, so classes wrap them.
fn csharp_name(name: String) -> String {
    match name.strip_prefix("Ironfield") {
        Some("Send") => "SendResult".into(),
        Some(name) if name.ends_with("Kind") || name == "Reason" => name.into(),
        Some(name) => format!("Native{name}"),
        None => name,
    }
}

/// What csbindgen has no option for.
const CSHARP_EDITS: [(&str, &str); 7] = [
    ("internal enum", "public enum"),
    // A handle throws if it is used after `Dispose`, and is not finalised during a call.
    ("NativeClient* ", "ClientHandle "),
    ("NativeReplay* ", "ReplayHandle "),
    ("_close(ClientHandle", "_close(IntPtr"),
    ("_close_replay(ReplayHandle", "_close_replay(IntPtr"),
    // Not every runtime can return a struct that has a `bool`.
    ("[MarshalAs(UnmanagedType.U1)] public bool", "public byte"),
    (" : uint\n", "\n"),
];

#[test]
fn the_csharp_declarations_are_what_the_code_generates() {
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join("Native.g.cs");
    (entries(&in_crate("src")).iter())
        .fold(csbindgen::Builder::new(), csbindgen::Builder::input_extern_file)
        .csharp_file_header("// To update this file, run: BLESS=1 cargo test -p ironfield-client-c")
        .csharp_namespace("Ironfield")
        .csharp_class_name("Native")
        .csharp_dll_name("ironfield_c")
        .csharp_dll_name_if(
            "(UNITY_IOS || UNITY_TVOS || UNITY_VISIONOS) && !UNITY_EDITOR",
            "__Internal",
        )
        // Unity's C# and Mono's compiler are too old for these two.
        .csharp_use_function_pointer(false)
        .csharp_use_nint_types(false)
        .csharp_generate_const_filter(|name| name.starts_with("IRONFIELD_"))
        .csharp_type_rename(csharp_name)
        .generate_csharp_file(&path)
        .unwrap();
    let generated = fs::read_to_string(path).unwrap();
    let edited = CSHARP_EDITS.iter().fold(generated, |text, (from, to)| text.replace(from, to));
    assert_is_current("../../../unity/Runtime/Native.g.cs", edited.as_bytes());
}

#[test]
fn the_csharp_classes_call_every_function_of_the_header() {
    let mut classes = entries(&in_crate("../../../unity/Runtime"));
    classes.retain(|path| !path.ends_with("Native.g.cs"));
    let classes = String::from_iter(classes.iter().map(|path| fs::read_to_string(path).unwrap()));
    let header = fs::read_to_string(in_crate("include/ironfield.h")).unwrap();
    let declarations = header.lines().filter(|line| !line.starts_with(['/', ' ', '#']));
    let functions =
        declarations.filter_map(|line| line.split_once('(')?.0.rsplit([' ', '*']).next());
    let unused =
        Vec::from_iter(functions.filter(|name| !classes.contains(&format!("Native.{name}("))));
    assert_eq!(unused, ["ironfield_connect", "ironfield_connect_with_flags"]);
}

/// Unity cannot write into a package that it has fetched, and ignores whatever has no `.meta` there.
#[test]
fn everything_in_the_unity_package_has_a_meta_file_with_a_guid_of_its_own() {
    let (mut paths, mut guids) = (entries(&in_crate("../../../unity")), HashSet::new());
    while let Some(path) = paths.pop() {
        let name = path.to_str().unwrap();
        if let Some(asset) = name.strip_suffix(".meta") {
            assert!(Path::new(asset).exists(), "{name} describes nothing");
        } else if !name.ends_with('~') {
            let meta = fs::read_to_string(format!("{name}.meta")).expect(name);
            let guid = meta.lines().find_map(|line| line.strip_prefix("guid: ")).expect(name);
            assert!(guid.len() == 32 && guids.insert(guid.to_owned()), "{name}");
            paths.extend(if path.is_dir() { entries(&path) } else { Vec::new() });
        }
    }
}
