// usage, from the project's root: node --expose-gc --import ./web/node_modules/tsx/dist/loader.mjs offline.mjs leak [control]
// It needs no server.
import { setTimeout as sleep } from "node:timers/promises";
import { pathToFileURL } from "node:url";
const load = (name) => import(pathToFileURL(`${process.cwd()}/web/sdk/src/${name}.ts`));
const [name, control] = process.argv.slice(2);
const verdict = (bug) => { console.log(bug ? `BUG: ${bug}` : "OK"); process.exit(bug ? 1 : 0); };
const giveUp = (why) => { console.log(`COULD NOT SET THE SCENE: ${why}`); process.exit(2); };

if (name === "leak") {
  // A visible page plays 20 matches, one after another, and closes each client. The control is not a page.
  if (!globalThis.gc) giveUp("run node with --expose-gc");
  if (!control) globalThis.document = { hidden: false, addEventListener() {} };
  const { Client, Runner } = await load("index");
  const dial = () => ({ addEventListener() {}, send() {}, close() {} });
  const play = () => {
    const client = new Client({ match_id: "", seat: 0, ticket: "", edges: [{ node: 1, websocket: "ws://a" }] }, { dial });
    const runner = new Runner(client, {});
    runner.advance();
    client.close();
    return new WeakRef(runner);
  };
  const runners = Array.from({ length: 20 }, play);
  for (let round = 0; round < 6; round++) { await sleep(500); gc(); }
  const kept = runners.filter((runner) => runner.deref()).length;
  console.log(`${kept} of 20 runners are still in memory, each with its client, its world and its saved states`);
  verdict(kept > 2 && "closed matches are never freed");
} else giveUp("name leak");
