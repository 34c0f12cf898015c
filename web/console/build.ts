// Bundles the console into console/dist, which is committed so that `cargo build` needs no Node.
// It also generates the console's types for the API's JSON.

import { build } from "esbuild";
import { compile } from "json-schema-to-typescript";
import { readFile, writeFile } from "node:fs/promises";
import { fileURLToPath } from "node:url";

export const TYPES = new URL("src/schemas.ts", import.meta.url);

/** The generator knows only the older spelling of a tuple, and copies a type if a reference to it has a comment. */
function forGenerator(_: string, value: { $ref?: string; prefixItems?: unknown } | null) {
  if (value?.$ref) return { $ref: value.$ref.replace("components/schemas", "$defs") };
  return value?.prefixItems ? { ...value, items: value.prefixItems } : value;
}

/** The contents that `TYPES` should have. */
export async function types(): Promise<string> {
  const text = await readFile(new URL("../../docs/openapi.json", import.meta.url), "utf8");
  const $defs = JSON.parse(text, forGenerator).components.schemas;
  // A request may leave settings out, but the console reads them from a status, which has them all.
  $defs.MatchSpec.required = Object.keys($defs.MatchSpec.properties);
  return compile({ type: "object", $defs }, "Schemas", {
    bannerComment:
      "// Generated from docs/openapi.json. To update it, run `npm run build` in web/.",
    unreachableDefinitions: true,
    maxItems: 2,
  });
}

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
  await writeFile(TYPES, await types());
  for (const [path, text] of await bundle()) await writeFile(path, text);
}
