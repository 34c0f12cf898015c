// The player in Chromium of `scripts/platforms`. It is the twin of the C example `play.c`, and prints the same lines.
//
// Its arguments are a folder in which the package is installed, a pass, and how many inputs to send.

import { buildSync } from "esbuild";
import { launchBrowser } from "./browser.js";

const [resolveDir, pass, inputs] = process.argv.slice(2) as [string, string, string];
const contents = `
import { Client, formatHash, inputsOf, Runner } from "ironfield";

const client = new Client(${pass});
let inputsLeft = ${inputs};
const absorb = (world, byte) =>
  (world.hash = BigInt.asUintN(64, (world.hash ^ BigInt(byte)) * 0x100000001b3n));
const runner = new Runner(client, {
  begin: (spec) => ({ hash: spec.seed }),
  step(world, turn) {
    absorb(world, 0xff);
    for (const { seat, payload } of inputsOf(turn))
      for (const byte of [seat, ...payload]) absorb(world, byte);
    console.log("turn " + turn.number);
    if (inputsLeft > 0 && client.canSend && client.stats().inputsWaiting < 100)
      client.send(new TextEncoder().encode(inputsLeft--));
  },
  hash: (world) => world.hash,
  save: (world) => new Uint8Array(BigUint64Array.of(world.hash).buffer).reverse(),
  load(state) {
    console.log("restored 0");
    return { hash: new BigUint64Array(Uint8Array.from(state).reverse().buffer)[0] };
  },
});
window.over = new Promise((resolve, reject) => setInterval(() => {
  runner.advance();
  for (let notice; (notice = client.nextNotice()); ) {
    if (notice.kind === "input_saved") console.log("saved " + notice.seq);
    if (notice.kind === "input_lost") console.log("lost " + notice.seq);
    if (notice.kind === "ended") resolve(formatHash(client.finalHash));
    if (notice.kind === "failed") reject(notice.failure);
  }
}, 16));`;
const built = buildSync({ stdin: { contents, resolveDir }, bundle: true, write: false });

const browser = await launchBrowser();
try {
  const page = await browser.newPage();
  page.on("console", (message) => console.log(message.text()));
  page.on("pageerror", (error) => console.log(error));
  await page.addScriptTag({ content: built.outputFiles[0]!.text });
  console.log(`ended ${await page.evaluate("window.over")}`);
} finally {
  await browser.close();
}
