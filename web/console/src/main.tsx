// The console's entry point. It asks for an API key, draws the navigation, and shows the page that
// the URL's fragment names.

import { render } from "preact";
import { useEffect, useState } from "preact/hooks";
import { adoptKeyFromLink, ApiError, hasKey, setKey } from "./api.js";
import { CellContext, usePolledCell, type Cell } from "./cell.js";
import { plural, sentence } from "./format.js";
import { useWindowValue } from "./hooks.js";
import { LivePage } from "./pages/live.js";
import { MatchPage } from "./pages/match.js";
import { MatchesPage } from "./pages/matches.js";
import { OverviewPage } from "./pages/overview.js";
import { ReplayPage } from "./pages/replay.js";
import { ReplaysPage } from "./pages/replays.js";
import { SignInPage } from "./pages/sign-in.js";
import { Badge, Empty, Logo, Problem } from "./parts/basics.js";

function App() {
  return useWindowValue("keychange", hasKey) ? <Frame /> : <SignInPage />;
}

function Frame() {
  const [chosen, choose] = useState("");
  const { value: cell, error } = usePolledCell(chosen);
  const fragment = useWindowValue("hashchange", () => location.hash);
  const route = fragment.replace(/\?.*/, "").split("/").slice(1);
  useEffect(() => {
    if (error instanceof ApiError && error.status === 401) setKey(null);
  }, [error]);
  const tab = (name: string, title: string) => (
    <a href={`#/${name}`} aria-current={(route[0] ?? "") === name ? "page" : undefined}>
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
        {error ? <Badge tone="bad">No contact</Badge> : cell && <Health cell={cell} />}
        {cell && cell.key.scope !== "operator" && (
          <Badge tone="idle">{sentence(cell.key.scope)} key</Badge>
        )}
        <button class="quiet" onClick={() => setKey(null)}>
          Sign out
        </button>
      </header>
      <main>
        <Problem error={error} />
        {cell && (
          <CellContext.Provider value={cell}>
            <Page key={fragment} route={route} />
          </CellContext.Provider>
        )}
      </main>
    </>
  );
}

function Page({ route: [section = "", id, view] }: { route: string[] }) {
  if (id && !/^[0-9a-f]{32}$/.test(id)) return <Empty title="That is not a match's id" />;
  switch (section) {
    case "":
      return <OverviewPage />;
    case "matches":
      if (!id) return <MatchesPage />;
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

function Health({ cell }: { cell: Cell }) {
  const problems = cell.cluster.problems.length;
  return (
    <a href="#/">
      <Badge tone={problems > 0 ? "warn" : "good"}>
        {problems > 0 ? plural(problems, "problem") : "Healthy"}
      </Badge>
    </a>
  );
}

adoptKeyFromLink();
addEventListener("hashchange", adoptKeyFromLink);
render(<App />, document.body);
