import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";
import type { Pass } from "../../sdk/src/index.js";

const WEB = fileURLToPath(new URL("../..", import.meta.url));

/** A script that runs the loop of the SDK's README, and leaves its client in `window.client`. */
export async function readmePage(pass: Pass): Promise<string> {
  const example = /```ts\n(.*?)```/s.exec(readFileSync(`${WEB}/sdk/README.md`, "utf8"))![1];
  const contents = `
    import { referenceGame as game } from "./game/game.js";
    const [pass, canvas, draw] = [${JSON.stringify(pass)}, {}, () => {}];
    ${example}
    window.client = client;`;
  const { outputFiles } = await build({
    stdin: { contents, resolveDir: WEB, loader: "ts" },
    alias: { ironfield: "./sdk/src/index.ts" },
    absWorkingDir: WEB,
    bundle: true,
    write: false,
  });
  return outputFiles[0]!.text;
}
