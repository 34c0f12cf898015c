// The components that the live page and the replay page share: the field, the scores and the
// events.

import { useEffect, useRef } from "preact/hooks";
import { Field } from "../../../game/view/field.js";
import type { Scene } from "../../../game/view/units.js";
import type { World } from "../../../game/world.js";
import { clock, count } from "../format.js";
import type { Line } from "../event-log.js";
import { Card, SeatName, Table } from "./basics.js";

const LINES_SHOWN = 100;

/** A canvas that draws the result of `frame` on every animation frame. */
export function FieldCanvas(props: { frame: () => Scene | null; setUp?: (field: Field) => void }) {
  const canvas = useRef<HTMLCanvasElement>(null);
  useEffect(() => {
    const field = new Field(canvas.current!);
    props.setUp?.(field);
    let request = requestAnimationFrame(function draw() {
      request = requestAnimationFrame(draw);
      const scene = props.frame();
      if (scene) field.draw(scene);
    });
    return () => cancelAnimationFrame(request);
  }, []);
  return <canvas ref={canvas} aria-label="The battlefield" />;
}

export function Scores({ world, own }: { world: World; own?: number | null }) {
  return (
    <Card>
      <div class="scores">
        <Table columns={["Seat", "#Gold", "#Kills", "#Level"]} capped>
          {world.players.map((player, seat) => (
            <tr class={player.standing === "present" ? "" : "dim"}>
              <td>
                <SeatName seat={seat} /> {seat === own && <span class="dim">(you)</span>}
              </td>
              {[player.gold, player.kills, player.level].map((metric) => (
                <td class="number">{count(metric)}</td>
              ))}
            </tr>
          ))}
        </Table>
      </div>
    </Card>
  );
}

export function Events({ lines, turnHz }: { lines: Line[]; turnHz: number }) {
  if (lines.length === 0) return null;
  return (
    <Card>
      <ol class="events">
        {lines
          .toSorted((a, b) => a.turn - b.turn)
          .slice(-LINES_SHOWN)
          .reverse()
          .map(({ turn, tone, text }) => (
            <li class={tone}>
              <time>{clock(turn / turnHz)}</time> {text}
            </li>
          ))}
      </ol>
    </Card>
  );
}
