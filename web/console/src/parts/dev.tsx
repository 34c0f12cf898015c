// Buttons that inject faults. Only `ironfield dev` has the routes that they call.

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

/**
 * The fault buttons of one match. Killing the leader is offered only while every host is running,
 * because a second failure would lose the quorum.
 */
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
