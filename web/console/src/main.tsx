// The console's entry point. It asks for an API key, draws the navigation, and shows the page that
// the URL's fragment names.

import { render } from "preact";
import { useEffect, useState } from "preact/hooks";
import { ApiError } from "./api.js";
import { CellContext, usePolledCell, type Cell } from "./cell.js";
import { sentence } from "./format.js";
import { useUnchangedFor, useWindowValue } from "./hooks.js";
import { adoptKeyFromLink, dropKey, KEY_REFUSED, storedKey } from "./key.js";
import { DivergencePage } from "./pages/divergence.js";
import { LivePage } from "./pages/live.js";
import { MatchPage } from "./pages/match.js";
import { MatchesPage } from "./pages/matches.js";
import { OverviewPage } from "./pages/overview.js";
import { ReplayPage } from "./pages/replay.js";
import { ReplaysPage } from "./pages/replays.js";
import { SignInPage } from "./pages/sign-in.js";
import { Badge, Empty, Logo, Problem } from "./parts/basics.js";
import { Health } from "./parts/health.js";
import { Stale } from "./parts/stale.js";
import { parseMatchId } from "./pasted.js";
import { cellOf } from "./wire.js";

/** A poll comes every second, and takes up to another while a host is silent. */
const STALE_AFTER_MS = 3000;

function App() {
  const key = useWindowValue("keychange", storedKey);
  return key === null ? <SignInPage /> : <Frame key={key} />;
}

function Frame() {
  const [chosen, choose] = useState("");
  const polled = usePolledCell(chosen);
  const { value: cell, error } = polled;
  const isStale = useUnchangedFor(cell, STALE_AFTER_MS) || error !== undefined;
  const fragment = useWindowValue("hashchange", () => location.hash);
  const route = parseRoute(fragment);
  useEffect(() => {
    if (error instanceof ApiError && error.status === 401) dropKey(KEY_REFUSED);
  }, [error]);
  // A match's page shows the health of that match's cell.
  useEffect(() => {
    if (typeof route.id !== "string" || !cell) return;
    const [its, { cluster }] = [cellOf(route.id), cell];
    if (its !== cluster.cell && cluster.cells.includes(its)) choose(String(its));
  }, [fragment, cell === undefined]);
  const tab = (name: string, title: string) => (
    <a href={`#/${name}`} aria-current={route.section === name ? "page" : undefined}>
      {title}
    </a>
  );
  return (
    <>
      <header class="top">
        <Logo />
        <nav>
          {tab("", "Overview")}
          {tab("matches", "Matches")}
          {tab("replays", "Replays")}
          {cell?.dev && tab("play", "Play")}
        </nav>
        {cell && <CellPicker cell={cell} choose={choose} />}
        <Health cell={cell} isStale={isStale} />
        {cell && cell.key.scope !== "operator" && (
          <Badge tone="idle">{sentence(cell.key.scope)} key</Badge>
        )}
        <button class="quiet" onClick={() => dropKey()}>
          Sign out
        </button>
      </header>
      <main>
        <Problem error={error} />
        {cell && (
          <CellContext.Provider value={cell}>
            <Stale fetched={polled} isOverdue={isStale}>
              <Page key={fragment} route={route} />
            </Stale>
          </CellContext.Provider>
        )}
      </main>
    </>
  );
}

interface Route {
  section: string;
  id?: string | Error;
  view?: string;
  turn?: string;
}

function parseRoute(fragment: string): Route {
  const [, section = "", escaped, view, turn] = fragment.replace(/\?.*/, "").split("/");
  // Unlike `decodeURIComponent`, this does not throw at a stray percent sign.
  const id = escaped && new URLSearchParams(`id=${escaped}`).get("id");
  return { section, id: id ? parseMatchId(id) : undefined, view, turn };
}

function Page({ route: { section, id, view, turn } }: { route: Route }) {
  if (id instanceof Error) return <Empty title="That is not a match's id">{id.message}</Empty>;
  switch (section) {
    case "":
      return <OverviewPage />;
    case "matches":
      if (!id) return <MatchesPage />;
      if (view === "divergences" && !/^\d+$/.test(turn ?? ""))
        return <Empty title="That is not a turn's number" />;
      if (view === "divergences") return <DivergencePage id={id} turn={Number(turn)} />;
      return view === "watch" ? <LivePage watch={id} /> : <MatchPage id={id} />;
    case "replays":
      return id ? <ReplayPage id={id} /> : <ReplaysPage />;
    case "play":
      return <LivePage />;
    default:
      return <Empty title="There is no such page" />;
  }
}

function CellPicker({ cell, choose }: { cell: Cell; choose: (cell: string) => void }) {
  const { cluster } = cell;
  if (cluster.cells.length < 2) return null;
  return (
    <select aria-label="Cell" onChange={(event) => choose(event.currentTarget.value)}>
      {cluster.cells.map((id) => (
        <option value={id} selected={id === cluster.cell}>
          Cell {id}
        </option>
      ))}
    </select>
  );
}

adoptKeyFromLink();
addEventListener("hashchange", adoptKeyFromLink);
render(<App />, document.body);
