import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bundle, TYPES, types } from "../console/build.js";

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

test("the console's types are what the API's schemas generate", async () => {
  assert.ok(readFileSync(TYPES, "utf8") === (await types()), "run `npm run build` in web/");
});
