// Bundles the console into console/dist, which is committed so that `cargo build` needs no Node.
//
// The SDK's core is a file of its own there, since any change to the Rust SDK changes it. The committed
// one may be older than those sources, as long as it has the same interface and can play a match.

import { build, type BuildOptions, type Plugin } from "esbuild";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { writeFile } from "node:fs/promises";
import { fileURLToPath } from "node:url";

const OPTIONS = {
  absWorkingDir: fileURLToPath(new URL(".", import.meta.url)),
  outdir: "dist",
  bundle: true,
  minify: true,
  format: "esm",
  target: "es2022",
} satisfies BuildOptions;

const CORE_APART: Plugin = {
  name: "core-apart",
  setup: (build) =>
    build.onResolve({ filter: /\/core\/client\.js$/ }, () => ({
      path: "./core.js",
      external: true,
    })),
};

/** The first line that console/dist/core.js should have, which names its interface. */
export function coreBanner(): string {
  const declarations = readFileSync(new URL("../sdk/core/client.d.ts", import.meta.url), "utf8");
  // The generator's order is not stable, and what follows `InitInput` is only for the glue's own use.
  const lines = declarations.split("export type InitInput")[0]!.split("\n");
  const code = lines.filter((line) => !/^\s*\/?\*/.test(line)).sort();
  return `/*! Interface ${createHash("sha256").update(code.join()).digest("hex").slice(0, 16)}. */`;
}

/** The contents that each other file in console/dist should have, by path. */
export async function bundle(): Promise<Map<string, string>> {
  const { outputFiles } = await build({
    ...OPTIONS,
    entryPoints: [
      { in: "src/main.tsx", out: "console" },
      { in: "src/style/index.css", out: "console" },
      "index.html",
    ],
    loader: { ".html": "copy" },
    plugins: [CORE_APART],
    banner: { js: "/*! Includes Preact (MIT) and fflate (MIT). */" },
    write: false,
  });
  return new Map(outputFiles.map((file) => [file.path, file.text]));
}

if (process.argv[1] === fileURLToPath(import.meta.url)) {
  for (const [path, text] of await bundle()) await writeFile(path, text);
  const entryPoints = [{ in: "../sdk/core/client.js", out: "core" }];
  await build({ ...OPTIONS, entryPoints, banner: { js: coreBanner() } });
}
