// Buttons that break things. Only `ironfield dev` has the routes behind them.

import { post } from "../api.js";
import { useCell } from "../cell.js";
import { Action } from "./basics.js";

export function HostSwitch({ host, name = "" }: { host: number | null; name?: string }) {
  const found = useCell().dev?.hosts.find(({ id }) => id === host);
  if (!found) return null;
  const verb = found.running ? "kill" : "start";
  return (
    <Action class={found.running ? "danger" : ""} run={() => post(`/dev/hosts/${host}/${verb}`)}>
      {found.running ? "Kill" : "Start"} {name}
    </Action>
  );
}

/** Offers the leader only while every host runs: a second death would lose the majority. */
export function MatchFaults({ id, leader }: { id: string; leader: number | null }) {
  const { dev } = useCell();
  if (!dev) return null;
  const stopped = dev.hosts.find((host) => !host.running);
  return (
    <>
      <Action class="danger" run={() => post(`/dev/matches/${id}/diverge`)}>
        Make a bot diverge
      </Action>
      {stopped ? (
        <HostSwitch host={stopped.id} name={`host ${stopped.id}`} />
      ) : (
        <HostSwitch host={leader} name="the leader" />
      )}
    </>
  );
}
