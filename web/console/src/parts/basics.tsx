// The small components that every page is built from.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { ApiError } from "../api.js";
import { sentence } from "../format.js";
import { useWindowValue } from "../hooks.js";
import { seatColour } from "../../../game/view/palette.js";
import { isSuspended, type MatchStatus, type Phase } from "../wire.js";

type Children = { children?: ComponentChildren };
export type Tone = "good" | "warn" | "bad" | "info" | "idle";

export function Logo() {
  return (
    <a class="logo" href="#/">
      <svg viewBox="0 0 24 24" aria-hidden="true">
        <path d="M6 4h16l-3 4H3zM6 10h12l-3 4H3zM6 16h8l-3 4H3z" />
      </svg>
      Ironfield
    </a>
  );
}

export function Heading(props: { title: ComponentChildren; about?: ComponentChildren } & Children) {
  return (
    <div class="heading">
      <div>
        <h1>{props.title}</h1>
        <p>{props.about}</p>
      </div>
      <div class="actions">{props.children}</div>
    </div>
  );
}

export function Card(props: { title?: string; note?: ComponentChildren } & Children) {
  return (
    <section class="card">
      {props.title && (
        <header>
          <h2>{props.title}</h2>
          <span>{props.note}</span>
        </header>
      )}
      {props.children}
    </section>
  );
}

export function Metric(props: { name: string; note?: ComponentChildren } & Children) {
  return (
    <div class="metric">
      <span>{props.name}</span>
      <strong>{props.children}</strong>
      <span>{props.note}</span>
    </div>
  );
}

/** A table. A column whose name begins with `#` holds numbers, and is aligned to the right. */
export function Table(props: { columns: string[]; capped?: boolean } & Children) {
  const { columns, capped, children } = props;
  return (
    <div class={capped ? "scrolls capped" : "scrolls"}>
      <table>
        <thead>
          <tr>
            {columns.map((name) => (
              <th class={name.startsWith("#") ? "number" : ""}>{name.replace("#", "")}</th>
            ))}
          </tr>
        </thead>
        <tbody>{children}</tbody>
      </table>
    </div>
  );
}

export function Facts({ facts }: { facts: Record<string, ComponentChildren> }) {
  return (
    <dl>
      {Object.entries(facts).map(([name, value]) => (
        <div>
          <dt>{name}</dt>
          <dd data-fact={name}>{value}</dd>
        </div>
      ))}
    </dl>
  );
}

export function Badge({ tone, children }: { tone: Tone } & Children) {
  return <span class={`badge ${tone}`}>{children}</span>;
}

const PHASE_TONES: Record<Phase, Tone> = {
  loading: "info",
  waiting: "info",
  playing: "good",
  paused: "warn",
  ending: "idle",
  ended: "idle",
  cut_off: "bad",
};

export function PhaseBadge({ match }: { match: MatchStatus }) {
  if (isSuspended(match)) return <Badge tone="warn">Suspended</Badge>;
  const { phase } = match.room;
  return <Badge tone={PHASE_TONES[phase]}>{sentence(phase)}</Badge>;
}

export function Swatch({ colour }: { colour: string }) {
  return <i class="swatch" style={{ background: colour }} />;
}

export function SeatName({ seat }: { seat: number }) {
  return (
    <span class="named">
      <Swatch colour={seatColour(seat)} />
      Seat {seat}
    </span>
  );
}

export function Empty({ title, children }: { title: string } & Children) {
  return (
    <div class="empty">
      <strong>{title}</strong>
      {children && <p>{children}</p>}
    </div>
  );
}

/** Stands in for a page whose first request has not succeeded yet. */
export function Pending({ error }: { error?: Error }) {
  return error ? <Problem error={error} /> : <Empty title="Loading…" />;
}

export function Problem({ error }: { error?: Error }) {
  if (!error) return null;
  const causes = error instanceof ApiError ? error.causes : undefined;
  return (
    <div class="notice bad" role="alert">
      {causes ? (
        <details>
          <summary>{sentence(error.message)}</summary>
          {causes}
        </details>
      ) : (
        sentence(error.message)
      )}
    </div>
  );
}

/**
 * An action changes the page, so a second click may land on another button, or on one that has turned into its
 * opposite. All buttons therefore ignore clicks for this long after any action begins, and after it ends.
 */
const SETTLE_MS = 1000;

let settling = 0;

function settle(): void {
  const add = (change: number) => ((settling += change), dispatchEvent(new Event("settling")));
  add(1);
  setTimeout(() => add(-1), SETTLE_MS);
}

/**
 * A button for an asynchronous action, which reports a failure. It ignores clicks while the action
 * runs, but is not `disabled`, since that would take the focus from it.
 */
export function Action(props: { run: () => Promise<unknown>; class?: string } & Children) {
  const [isRunning, setRunning] = useState(false);
  const isSettling = useWindowValue("settling", () => settling > 0);
  const click = () => {
    if (isRunning || settling > 0) return;
    setRunning(true);
    settle();
    props
      .run()
      .catch((error: Error) => alert(sentence(error.message)))
      .finally(() => (settle(), setRunning(false)));
  };
  return (
    <button class={props.class} aria-disabled={isRunning || isSettling} onClick={click}>
      {props.children}
    </button>
  );
}
