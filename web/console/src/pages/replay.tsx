// The replay page, which verifies one replay and plays it in the browser, with a seek bar.

import { formatHash, inputsOf, periodMs, readReplay, type Replay } from "ironfield";
import { useMemo } from "preact/hooks";
import { hashWorld } from "../../../game/state.js";
import { Timeline } from "../../../game/timeline.js";
import type { Scene } from "../../../game/view/units.js";
import { isReferenceGame } from "../../../game/world.js";
import { download } from "../api.js";
import { clock, count, matchName, sum } from "../format.js";
import { useFetched, useTicks } from "../hooks.js";
import { Badge, Card, Facts, Heading, Pending } from "../parts/basics.js";
import { Events, FieldCanvas, Scores } from "../parts/battle.js";
import { OtherGame, reportedHash } from "../parts/other-game.js";
import { linesOf, type Line } from "../event-log.js";
import { DownloadReplay } from "./match.js";

const SPEEDS = [1, 4, 16, 64];
const PANEL_MS = 100;
const MARKS_MAX = 200;

export function ReplayPage({ id }: { id: string }) {
  const load = async () => readReplay(await download(`/v1/matches/${id}/replay?codec=plain`));
  const { value: replay, error } = useFetched(load, [id]);
  if (!replay) return <Pending error={error} />;
  const title = (
    <>
      {matchName({ id, label: replay.label })} <Badge tone="info">Replay</Badge>
    </>
  );
  return (
    <>
      <Heading title={title} about="Every turn has been checked against the chain from the seed">
        <DownloadReplay id={id} />
        <a class="button" href={`#/matches/${id}`}>
          Details
        </a>
      </Heading>
      <div class="columns aside">
        {isReferenceGame(replay.spec.setup) && !replay.spec.build ? (
          <Viewer replay={replay} />
        ) : (
          <Summary replay={replay} />
        )}
      </div>
    </>
  );
}

const commandsIn = ({ turns }: Replay) => sum(turns.map((turn) => inputsOf(turn).length));

/** Summarises a replay of a game whose rules the console does not know. */
function Summary({ replay }: { replay: Replay }) {
  const { spec, turns } = replay;
  const facts = {
    Turns: count(turns.length),
    "Final hash": <span class="mono">{reportedHash(turns.at(-1))}</span>,
    "Commands in all": count(commandsIn(replay)),
  };
  return (
    <>
      <Card>
        <OtherGame />
      </Card>
      <div class="stack">
        <Card>
          <Facts facts={facts} />
        </Card>
        <Events lines={turns.flatMap(linesOf)} turnHz={spec.turnHz} />
      </div>
    </>
  );
}

/** The playback position, in turns. It may be fractional. */
class Playhead {
  position = 0;
  speed = 1;
  playing = true;
  scene: Scene;
  private movedAt = performance.now();
  private readonly timeline: Timeline;

  constructor(private readonly replay: Replay) {
    this.timeline = new Timeline(replay);
    this.scene = { world: this.timeline.seek(0), before: [], progress: 1 };
  }

  advance(): Scene {
    const [now, end] = [performance.now(), this.replay.turns.length];
    const moved = this.playing
      ? (this.speed * (now - this.movedAt)) / periodMs(this.replay.spec)
      : 0;
    [this.position, this.movedAt] = [Math.min(this.position + moved, end), now];
    this.playing &&= this.position < end;
    const turns = Math.ceil(this.position);
    if (turns !== this.scene.world.turns) {
      const before = this.timeline.seek(Math.max(turns - 1, 0)).units.map((unit) => unit.at);
      this.scene = { world: this.timeline.seek(turns), before, progress: 0 };
    }
    this.scene.progress = 1 - (turns - this.position);
    return this.scene;
  }

  /** The hash after the turn that holds `ending`, once the playhead has passed that. */
  get finalHash(): bigint | null {
    const { finalHash } = this.timeline;
    return finalHash && this.scene.world.turns > finalHash.turn ? finalHash.hash : null;
  }

  toggle(): void {
    if (this.position === this.replay.turns.length) this.position = 0;
    this.playing = !this.playing;
  }
}

function Viewer({ replay }: { replay: Replay }) {
  const { spec, turns } = replay;
  const head = useMemo(() => new Playhead(replay), []);
  const lines = useMemo(() => turns.flatMap(linesOf), []);
  const commands = useMemo(() => commandsIn(replay), []);
  useTicks(PANEL_MS);
  const [{ world }, { finalHash }] = [head.scene, head];
  const facts = {
    Turn: `${count(world.turns)} of ${count(turns.length)}`,
    // The turns after `ending` only wait for the seats' hashes, which are of the turn that holds it.
    [finalHash === null ? "Hash" : "Final hash"]: (
      <span class="mono">{formatHash(finalHash ?? hashWorld(world))}</span>
    ),
    "Commands in all": count(commands),
  };
  const marks = lines.filter(({ tone }) => tone !== "idle").slice(0, MARKS_MAX);
  return (
    <>
      <Card>
        <div class="field">
          <FieldCanvas frame={() => head.advance()} />
        </div>
        <Transport head={head} replay={replay} marks={marks} />
      </Card>
      <div class="stack">
        <Card>
          <Facts facts={facts} />
        </Card>
        <Scores world={world} />
        <Events lines={lines.filter(({ turn }) => turn < world.turns)} turnHz={spec.turnHz} />
      </div>
    </>
  );
}

function Transport({ head, replay, marks }: { head: Playhead; replay: Replay; marks: Line[] }) {
  const [end, { turnHz }] = [replay.turns.length, replay.spec];
  return (
    <footer>
      <button class="transport" onClick={() => head.toggle()}>
        {head.playing ? "Pause" : "Play"}
      </button>
      <div class="scrubber">
        {marks.map(({ turn, tone, text }) => (
          <i class={tone} title={text} style={{ left: `${(100 * turn) / end}%` }} />
        ))}
        <input
          type="range"
          aria-label="Turn"
          max={end}
          value={Math.ceil(head.position)}
          onInput={(event) => (head.position = event.currentTarget.valueAsNumber)}
        />
      </div>
      <output>
        {clock(head.position / turnHz)} / {clock(end / turnHz)}
      </output>
      <select aria-label="Speed" onChange={(at) => (head.speed = Number(at.currentTarget.value))}>
        {SPEEDS.map((speed) => (
          <option value={speed}>{speed}×</option>
        ))}
      </select>
    </footer>
  );
}
