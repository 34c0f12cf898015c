// The players in Chromium of `scripts/browser-loss`. The load tester's example `timed_player` is their twin.
//
// Its arguments are the seconds to play for, a transport and passes. It prints a line of JSON for each pass.

import { launchBrowser, serveSdk } from "./browser.js";

const [seconds, transport, ...passes] = process.argv.slice(2);
const until = Date.now() + Number(seconds) * 1000;
const player = (pass: string) => `new Promise((resolve) => {
  const client = new sdk.Client(${pass}, { webTransport: ${transport === "webtransport"} });
  const [waiting, commands, turns] = [[], [], []];
  let nextCommand = 0;
  const step = (_, turn) => {
    for (const { seat } of sdk.inputsOf(turn))
      if (seat === client.seat) commands.push([waiting.shift(), Date.now()]);
    turns.push(Date.now());
  };
  const game = { begin: () => 0, step, hash: () => 0n, save: () => Uint8Array.of(0), load: () => 0 };
  const runner = new sdk.Runner(client, game);
  setInterval(() => {
    runner.advance();
    if (Date.now() >= ${until}) return resolve({ commands, turns, until: ${until} });
    if (turns.length === 0 || Date.now() < nextCommand) return;
    client.send(new Uint8Array(8));
    waiting.push(Date.now());
    nextCommand = Date.now() + Math.random() * 200;
  }, 4);
})`;

const browser = await launchBrowser();
await Promise.all(
  passes.map(async (pass) => {
    const page = await browser.newPage({ ignoreHTTPSErrors: true });
    await serveSdk(page);
    console.log(JSON.stringify(await page.evaluate(player(pass))));
  }),
);
await browser.close();
