// Bundles the console into console/dist, which is committed so that `cargo build` needs no Node.

import { build } from "esbuild";
import { writeFile } from "node:fs/promises";
import { fileURLToPath } from "node:url";

/** The contents that each file in console/dist should have, by path. */
export async function bundle(): Promise<Map<string, string>> {
  const { outputFiles } = await build({
    absWorkingDir: fileURLToPath(new URL(".", import.meta.url)),
    entryPoints: [
      { in: "src/main.tsx", out: "console" },
      { in: "src/style/index.css", out: "console" },
      "index.html",
    ],
    loader: { ".html": "copy" },
    outdir: "dist",
    bundle: true,
    minify: true,
    format: "esm",
    target: "es2022",
    banner: { js: "/*! Includes Preact (MIT), @noble/hashes (MIT) and lz4js (ISC). */" },
    write: false,
  });
  return new Map(outputFiles.map((file) => [file.path, file.text]));
}

if (process.argv[1] === fileURLToPath(import.meta.url)) {
  for (const [path, text] of await bundle()) await writeFile(path, text);
}
