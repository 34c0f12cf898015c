// The live page, for watching a match or, under `ironfield dev`, playing against bots. It draws the
// demo game. For a match of any other game it lists only turns and events.

import { formatHash, type Pass } from "ironfield";
import { useEffect } from "preact/hooks";
import { hashWorld } from "../../../game/state.js";
import type { Field } from "../../../game/view/field.js";
import {
  canUpgrade,
  isReferenceGame,
  LEVEL_MAX,
  upgradePrice,
  type Player,
} from "../../../game/world.js";
import { get, post } from "../api.js";
import { count, duration, matchName, sentence } from "../format.js";
import { useFetched, useTicks } from "../hooks.js";
import { LiveMatch } from "../live-match.js";
import {
  Badge,
  Card,
  Empty,
  Facts,
  Heading,
  Pending,
  PhaseBadge,
  Problem,
} from "../parts/basics.js";
import { Events, FieldCanvas, Scores } from "../parts/battle.js";
import { MatchFaults } from "../parts/dev.js";
import { OtherGame } from "../parts/other-game.js";
import { isOver, type MatchStatus } from "../wire.js";
import { EndMatch, useMatch, useStandsStill } from "./match.js";

/**
 * How often the panels are redrawn. The same timer advances the match while the tab is hidden,
 * since a hidden tab gets no animation frames.
 */
const PANEL_MS = 200;
const PASS_ITEM = "ironfield-pass";
const VIEW = { spectators: 1 };

export function LivePage({ watch }: { watch?: string }) {
  const join = async () => {
    if (!watch) return new LiveMatch(await seatAgainstBots(), true);
    const { spec } = await get<MatchStatus>(`/v1/matches/${watch}`);
    const { passes } = await post<{ passes: [Pass] }>(`/v1/matches/${watch}/passes`, VIEW);
    return new LiveMatch(passes[0], isReferenceGame(spec.setup));
  };
  const { value: live, error } = useFetched(join, []);
  return live ? <Live live={live} /> : <Pending error={error} />;
}

/** Returns this tab's pass if its match is still going, and otherwise a pass for a new match. */
async function seatAgainstBots(): Promise<Pass> {
  const held: Pass | null = JSON.parse(sessionStorage.getItem(PASS_ITEM) ?? "null");
  const match = held && (await get<MatchStatus>(`/v1/matches/${held.match_id}`).catch(() => null));
  if (held && match?.room.end_reason === null) return held;
  const pass = await post<Pass>("/dev/matches");
  sessionStorage.setItem(PASS_ITEM, JSON.stringify(pass));
  return pass;
}

const STATE_TONES = { joining: "info", live: "good", reconnecting: "warn", ended: "idle" } as const;

/** How far behind the match the servers keep the holder of this pass. */
function delayS(pass: Pass, match?: MatchStatus): number {
  return match && pass.seat === null ? match.spec.spectator_delay_turns / match.spec.turn_hz : 0;
}

function DelayNotice({ live, match }: { live: LiveMatch; match: MatchStatus }) {
  const seconds = delayS(live.pass, match);
  if (seconds === 0 || isOver(match.room.phase)) return null;
  const leftS = seconds - match.room.turns / match.spec.turn_hz;
  return (
    <div class="notice info">
      Spectators see this match with a delay of {duration(1000 * seconds)}.
      {leftS > 0 && ` Its first turn comes after ${duration(1000 * leftS)} more of play.`}
    </div>
  );
}

function State({ live: { state, pass }, match }: { live: LiveMatch; match?: MatchStatus }) {
  const phase = match?.room.phase;
  const standsStill = useStandsStill(pass.match_id);
  if (state instanceof Error) return null;
  if (standsStill && state !== "ended") return <Badge tone="bad">Standing still</Badge>;
  if (state === "live" && !match) return null;
  if (state === "ended" && match && isOver(match.room.phase)) return <PhaseBadge match={match} />;
  if (
    state === "live" &&
    match &&
    (phase === "loading" || phase === "waiting" || phase === "paused")
  ) {
    return <PhaseBadge match={match} />;
  }
  if (state === "live" && delayS(pass, match) > 0) return <Badge tone="info">Delayed</Badge>;
  return <Badge tone={STATE_TONES[state]}>{sentence(state)}</Badge>;
}

function Live({ live }: { live: LiveMatch }) {
  const { match_id: id, seat } = live.pass;
  const { value: match } = useMatch(id);
  useTicks(PANEL_MS, () => live.advance());
  useEffect(() => () => live.client.close(), []);
  const [{ state }, world] = [live, live.scene()?.world];
  const title = (
    <>
      {match ? matchName(match) : "Match"}
      <State live={live} match={match} />
    </>
  );
  return (
    <>
      <Heading
        title={title}
        about={seat === null ? "Watching as a spectator" : "Playing against bots"}
      >
        {state !== "ended" && <MatchFaults id={id} leader={match?.leader ?? null} />}
        {state !== "ended" && seat !== null && match && <EndMatch match={match} />}
        {state === "ended" && seat !== null && (
          <a class="button" href={`#/play?after=${id}`}>
            Play again
          </a>
        )}
        <a class="button" href={`#/matches/${id}`}>
          Details
        </a>
        {state === "ended" && (
          <a class="button primary" href={`#/replays/${id}`}>
            Watch replay
          </a>
        )}
      </Heading>
      {state instanceof Error && <Problem error={state} />}
      {match && <DelayNotice live={live} match={match} />}
      <div class="columns aside">
        <Card>{live.isReferenceGame ? <Battle live={live} /> : <OtherGame />}</Card>
        <div class="stack">
          <Connection live={live} />
          {world && <Scores world={world} own={seat} />}
          <Events lines={live.lines} turnHz={live.client.spec?.turnHz ?? 1} />
        </div>
      </div>
    </>
  );
}

function Battle({ live }: { live: LiveMatch }) {
  const [{ seat }, world] = [live.pass, live.scene()?.world];
  const frame = () => (live.advance(), live.scene());
  const setUp = (field: Field) => seat !== null && field.control(seat, (order) => live.give(order));
  return (
    <>
      <div class="field">
        <FieldCanvas frame={frame} setUp={setUp} />
        {!world && live.state === "joining" && <Empty title="Joining…" />}
      </div>
      <footer>
        {seat !== null && world ? (
          <Commands live={live} player={world.players[seat]!} />
        ) : (
          <span>This is a match of the reference game.</span>
        )}
      </footer>
    </>
  );
}

function Commands({ live, player }: { live: LiveMatch; player: Player }) {
  return (
    <>
      <span>Drag to select. Click the ground to march, or a mine to gather.</span>
      <button disabled={!canUpgrade(player)} onClick={() => live.give({ kind: "upgrade" })}>
        {player.level < LEVEL_MAX ? `Upgrade for ${count(upgradePrice(player))}` : "Fully upgraded"}
      </button>
    </>
  );
}

function Connection({ live }: { live: LiveMatch }) {
  const { client, finalHash, savedWorld: world } = live;
  const hash = finalHash ?? (world && formatHash(hashWorld(world)));
  const facts = {
    Turn: count(client.playedTurns),
    ...(hash && { [finalHash === null ? "Hash" : "Final hash"]: <span class="mono">{hash}</span> }),
    Edge: client.edge === null ? "–" : `Node ${client.edge}`,
    ...(live.pass.seat !== null && {
      "Commands saved": count(live.commandsSaved),
      "Turns predicted": count(client.predictionStats().turnsAhead),
      "Command to turn": live.commandMs === null ? "–" : `${count(live.commandMs)} ms`,
    }),
  };
  return (
    <Card>
      <Facts facts={facts} />
    </Card>
  );
}
