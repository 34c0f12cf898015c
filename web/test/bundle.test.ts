import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bundle, coreBanner } from "../console/build.js";

test("the committed console is what its sources build to", async () => {
  const files = await bundle();
  assert.equal(files.size, 3);
  for (const [path, text] of files) {
    assert.ok(
      readFileSync(path, "utf8") === text,
      `${path} is stale: run \`npm run build\` in web/`,
    );
  }
});

test("the console's committed core has the interface that the console calls", () => {
  const core = readFileSync(new URL("../console/dist/core.js", import.meta.url), "utf8");
  assert.equal(core.split("\n")[0], coreBanner(), "run `npm run build` in web/");
});
