// Marks figures that the server has failed to renew, so that nobody takes them for the present.

import { createContext, type ComponentChildren } from "preact";
import { useContext } from "preact/hooks";
import { timeOfDay } from "../format.js";
import type { Fetched } from "../hooks.js";

const IsStale = createContext(false);

/** Whether the figures around this component are stale. */
export const useIsStale = () => useContext(IsStale);

interface Props {
  /** What the children show. It is stale if its last request has failed, or if it `isOverdue`. */
  fetched: Fetched<unknown>;
  isOverdue?: boolean;
  children: ComponentChildren;
}

export function Stale({ fetched: { at, error }, isOverdue = false, children }: Props) {
  const isMarked = useIsStale();
  const marks = !isMarked && at !== undefined && (isOverdue || error !== undefined);
  return (
    <div class={marks ? "dated stale" : "dated"}>
      {marks && (
        <div class="notice warn" role="status">
          The grey figures below are stale. They are from {timeOfDay(at)}.
        </div>
      )}
      <IsStale.Provider value={isMarked || marks}>{children}</IsStale.Provider>
    </div>
  );
}
