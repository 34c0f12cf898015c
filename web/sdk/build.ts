// Compiles crates/sdk/wasm into sdk/core, which is not committed. For each of its modules there are:
//
//   NAME.js          wasm-bindgen's glue, and the module itself as a string
//   NAME.d.ts        the declarations of that
//   NAME-types.d.ts  those of them that the package exports, which need no library of types

import { execFileSync } from "node:child_process";
import { cpSync, mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { deflateAsync } from "@gfx/zopfli";

const ROOT = fileURLToPath(new URL("../..", import.meta.url));
const TARGET = join(ROOT, "target/wasm");
const OUT = join(ROOT, "web/sdk/core");

// The flags are unstable, and scripts/tool pins the compiler that takes them. They leave out the text of
// panics, which a page never sees, and a sixth of the size with it (journal/one-client.md).
const SMALL = "-Zunstable-options -Cpanic=immediate-abort -Zfmt-debug=none -Zlocation-detail=none";
// Node 20 aborts if it deoptimises a function during a call into WebAssembly that returns a reference.
const RUSTFLAGS = `${SMALL} -Ctarget-feature=-reference-types`;
const CARGO = [
  ...["rustc", "--quiet", "--locked", "--package=ironfield-client-wasm", "--crate-type=cdylib"],
  ...["--profile=wasm", "--target=wasm32-unknown-unknown", `--target-dir=${TARGET}`],
  ...["-Zbuild-std=std,panic_abort", "-Zbuild-std-features=optimize_for_size"],
];
const BINDGEN = [
  ...["--target=web", "--omit-default-module-path", `--out-dir=${TARGET}`],
  ...["--remove-name-section", "--remove-producers-section"],
];

function run(tool: string, args: string[]): void {
  const program = execFileSync(join(ROOT, "scripts/tool"), [tool], { encoding: "utf8" }).trim();
  const env = { ...process.env, RUSTC_BOOTSTRAP: "1", RUSTFLAGS };
  execFileSync(program, args, { cwd: ROOT, env, stdio: "inherit" });
}

for (const stale of [OUT, join(TARGET, "snippets")])
  rmSync(stale, { recursive: true, force: true });
mkdirSync(OUT);
for (const name of ["client", "local", "referee"]) {
  run("wasm-cargo", [
    ...CARGO,
    "--no-default-features",
    `--features=${name}`,
    `--example=wasm_${name}`,
  ]);
  const linked = join(TARGET, `wasm32-unknown-unknown/wasm/examples/wasm_${name}.wasm`);
  run("wasm-bindgen", [...BINDGEN, `--out-name=${name}`, linked]);
  const read = (suffix: string): Buffer => readFileSync(join(TARGET, name + suffix));
  // A server's gzip undoes what Base64 adds only if the bytes are compressed already.
  const deflated = await deflateAsync(read("_bg.wasm"), { numiterations: 1 });
  const packed = Buffer.from(deflated).toString("base64");
  const declarations = read(".d.ts").toString();
  const types = declarations.split(/^(?:\/\*\*\n(?: \*.*\n)+)?export (?:class|function)/m)[0]!;
  writeFileSync(join(OUT, `${name}.js`), `${read(".js")}\nexport const packed = "${packed}";\n`);
  writeFileSync(join(OUT, `${name}.d.ts`), `${declarations}\nexport const packed: string;\n`);
  writeFileSync(join(OUT, `${name}-types.d.ts`), types);
}
cpSync(join(TARGET, "snippets"), join(OUT, "snippets"), { recursive: true });
