// Buttons that inject faults. Only `ironfield dev` has the routes that they call.

import { get, post } from "../api.js";
import { useCell } from "../cell.js";
import type { Dev } from "../wire.js";
import { Action } from "./basics.js";

export function HostSwitch({ host, name = "" }: { host: number; name?: string }) {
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
  const killLeader = async () => {
    // The page may hear of a new leader before it hears that the old one is dead.
    const { hosts } = await get<Dev>("/dev");
    if (hosts.every((host) => host.running)) await post(`/dev/hosts/${leader}/kill`);
  };
  return (
    <>
      <Action class="danger" run={() => post(`/dev/matches/${id}/diverge`)}>
        Make a bot diverge
      </Action>
      {stopped ? (
        <Action run={() => post(`/dev/hosts/${stopped.id}/start`)}>Start host {stopped.id}</Action>
      ) : (
        leader !== null && (
          <Action class="danger" run={killLeader}>
            Kill the leader
          </Action>
        )
      )}
    </>
  );
}
