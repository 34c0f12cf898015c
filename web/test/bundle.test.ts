import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bundle } from "../console/build.js";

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
