// A chart of one metric over time. It has a line for each node, and shows the values under the
// pointer.

import { useState } from "preact/hooks";
import { seatColour } from "../../../game/view/palette.js";
import { clock, compact } from "../format.js";
import type { Load, Sample } from "../history.js";
import { Swatch } from "./basics.js";

/** The lines are drawn in a square of this side, which the page stretches to fit. */
const SIDE = 1000;
const SPAN_MS_MIN = 30_000;
const TIP_ROWS_MAX = 8;

export const nodeColour = (node: number) => seatColour(node - 1);

export function Chart(props: { history: Sample[]; measure: keyof Load; unit: string }) {
  const { history, measure, unit } = props;
  const [pointer, setPointer] = useState<number | null>(null);
  const end = history.at(-1)?.at ?? 0;
  const spanMs = Math.max(SPAN_MS_MIN, end - (history[0]?.at ?? 0));
  const x = (sample: Sample) => SIDE * (1 - (end - sample.at) / spanMs);
  const top = roundUp(Math.max(0, ...history.map((at) => ranked(at, measure)[0]?.value ?? 0)));
  const nodes = [...new Set(history.flatMap((sample) => [...sample.loads.keys()]))];
  const line = (node: number) => {
    let pen = "M";
    const points = history.map((sample) => {
      const value = sample.loads.get(node)?.[measure];
      const point = value === undefined ? "" : `${pen}${x(sample)},${SIDE * (1 - value / top)}`;
      pen = point ? "L" : "M";
      return point;
    });
    return points.join("");
  };
  const picked = pointer === null ? undefined : history.find((sample) => x(sample) >= pointer);
  return (
    <div class="chart">
      <div class="y">
        {[top, top / 2, 0].map((value) => (
          <span>{compact(value)}</span>
        ))}
      </div>
      <div class="plot">
        <svg
          viewBox={`0 0 ${SIDE} ${SIDE}`}
          preserveAspectRatio="none"
          onPointerMove={(at) => setPointer((SIDE * at.offsetX) / at.currentTarget.clientWidth)}
          onPointerLeave={() => setPointer(null)}
        >
          <path class="grid" d={`M0,0H${SIDE}M0,${SIDE / 2}H${SIDE}M0,${SIDE}H${SIDE}`} />
          {nodes.map((node) => (
            <path d={line(node)} stroke={nodeColour(node)} />
          ))}
          {picked && <path class="cursor" d={`M${x(picked)},0V${SIDE}`} />}
        </svg>
        {picked && (
          <div class={x(picked) > SIDE / 2 ? "tip left" : "tip"}>
            {ranked(picked, measure)
              .slice(0, TIP_ROWS_MAX)
              .map(({ node, value }) => (
                <span class="named">
                  <Swatch colour={nodeColour(node)} /> Node {node} <b>{compact(value) + unit}</b>
                </span>
              ))}
          </div>
        )}
      </div>
      <div class="x">
        <span>{clock(spanMs / 1000)} ago</span>
        <span>now</span>
      </div>
    </div>
  );
}

/** Returns the nodes that report this metric, highest value first. */
export function ranked(sample: Sample | undefined, measure: keyof Load) {
  return [...(sample?.loads ?? [])]
    .flatMap(([node, { [measure]: value }]) => (value === undefined ? [] : [{ node, value }]))
    .sort((a, b) => b.value - a.value);
}

/** Rounds up to a number that makes a readable axis label. */
function roundUp(value: number): number {
  const scale = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return scale * ([2, 3, 4, 5, 6, 8, 10].find((step) => step * scale > value) ?? 10);
}
