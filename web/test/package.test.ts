// The SDK as a user gets it from `npm pack`.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { gzipSync } from "node:zlib";
import { buildSync } from "esbuild";

const SDK = new URL("../sdk/", import.meta.url);

test("the package has its code, its types, a README and both licences", () => {
  const output = execFileSync("npm", ["pack", "--dry-run", "--json", "--silent"], { cwd: SDK });
  const [{ files }] = JSON.parse(output.toString()) as [{ files: { path: string }[] }];
  const needed = [
    "core/client.js",
    "core/referee.js",
    "dist/index.js",
    "dist/index.d.ts",
    "README.md",
    "LICENSE-MIT",
    "LICENSE-APACHE",
  ];
  const missing = needed.filter((name) => !files.some(({ path }) => path === name));
  assert.deepEqual(missing, []);
});

test("all that a page can use, but for the referee, is at most 120 kB gzipped", async (t) => {
  const REFEREE = ["adjudicate", "adjudicateRegardless", "checkDeterminism"];
  const names = Object.keys(await import("ironfield")).filter((it) => !REFEREE.includes(it));
  const { outputFiles } = buildSync({
    stdin: { contents: `export { ${names} } from "ironfield"`, resolveDir: fileURLToPath(SDK) },
    ...{ bundle: true, minify: true, format: "esm", write: false },
  });
  const { length } = gzipSync(outputFiles![0]!.contents);
  t.diagnostic(`${length} bytes`);
  assert.ok(length <= 120_000, `${length} bytes`);
});

// TypeScript 7 has no compiler API for a documentation linter to use. But it writes declaration
// files with one declaration or member on each line, and keeps the comments above them.
test("every exported item and each of its public members has a documentation comment", () => {
  const declarations = (module: string) =>
    readFileSync(new URL(`dist/${module}.d.ts`, SDK), "utf8");
  const exports = [...declarations("index").matchAll(/\{ (.*) \} from "(.*)\.js"/g)];
  assert.ok(exports.length > 0);
  for (const [, names, module] of exports) {
    const lines = declarations(module!).split("\n");
    for (const name of names!.replaceAll("type ", "").split(", ")) {
      const start = lines.findIndex((line) => new RegExp(`^export [a-z ]+ ${name}\\b`).test(line));
      assert.ok(start >= 0, `${name} is not declared in ${module}`);
      const hasMembers = /^export (declare class|interface)/.test(lines[start]!);
      const end = hasMembers ? lines.indexOf("}", start) : start + 1;
      for (let at = start; at < end; at++) {
        const isPublic = at === start || /^ {4}(?!private |name: string)\w/.test(lines[at]!);
        assert.ok(!isPublic || lines[at - 1]?.endsWith("*/"), `${name} lacks one at: ${lines[at]}`);
      }
    }
  }
});
