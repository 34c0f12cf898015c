// Runs an unmodified 0 A.D. engine without a window, and steps it one turn at a time.
//
// The engine has an HTTP interface for reinforcement learning (`-rl-interface`). With it, the engine
// stands still until it is given a turn's commands, which is exactly what lockstep needs.

import { execFile, spawn, type ChildProcess } from "node:child_process";
import { chownSync, mkdirSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { promisify } from "node:util";
import { freeAddresses, stop, until } from "../../test/support/server.js";

const PROGRAM = "pyrogenesis";
/** The engine refuses to run as root, so root runs it as the user `nobody`. */
const USER = process.getuid?.() === 0 ? { uid: 65534, gid: 65534 } : null;

/** An order to a player's units, in the engine's own JSON format. */
export type Command = { type: string } & Record<string, unknown>;

export class Engine {
  /** The engine's JSON description of the world after the last turn. */
  state = "";

  private constructor(
    private readonly home: string,
    private readonly address: string,
    private readonly process: ChildProcess,
  ) {}

  /** Starts an engine that keeps its settings and replays under the new folder `home`. */
  static async start(home: string): Promise<Engine> {
    mkdirSync(home);
    if (USER) chownSync(home, USER.uid, USER.gid);
    const [address] = await freeAddresses(1);
    // The engine must start with some map. `begin` replaces it with the match's.
    const map = ["-autostart-nonvisual", "-autostart=random/mainland", "-autostart-size=128"];
    const options = { ...processOptions(home), stdio: "ignore" } as const;
    const process = spawn(PROGRAM, [...map, `-rl-interface=${address}`], options);
    return new Engine(home, address!, process);
  }

  /** Starts a new game with these settings, and records it as a replay. */
  async begin(settings: string): Promise<void> {
    await until("the engine has started", () => this.post("step", "").catch(() => null));
    this.state = await this.post("reset?saveReplay=1", settings);
  }

  /** Plays one turn, which is 200 ms of game time. Players are numbered from 1. */
  async step(commands: { player: number; command: Command }[]): Promise<void> {
    const lines = commands.map(({ player, command }) => `${player};${JSON.stringify(command)}`);
    this.state = await this.post("step", lines.join("\n"));
  }

  /** Ends the process. It ignores SIGTERM while it waits for a turn. */
  stop(): Promise<void> {
    return stop(this.process, "SIGKILL");
  }

  /** The path of the replay that the engine itself wrote for the game from `begin`. */
  get replayPath(): string {
    const root = join(this.home, ".local/share/0ad/replays");
    const files = readdirSync(root, { recursive: true, encoding: "utf8" });
    return join(
      root,
      files
        .filter((file) => file.endsWith("commands.txt"))
        .sort()
        .at(-1)!,
    );
  }

  /** Plays that replay in a new process, and returns 0 A.D.'s own hash of its whole final state. */
  async replayHash(): Promise<string> {
    const options = { ...processOptions(this.home), maxBuffer: Infinity };
    const { stdout } = await promisify(execFile)(PROGRAM, [`-replay=${this.replayPath}`], options);
    const hash = /# Final state: (\w+)/.exec(stdout)?.[1];
    if (!hash) throw new Error(`the engine printed no final state for ${this.replayPath}`);
    return hash;
  }

  private async post(path: string, body: string): Promise<string> {
    const response = await fetch(`http://${this.address}/${path}`, { method: "POST", body });
    if (!response.ok) throw new Error(`the engine answered ${path} with ${response.status}`);
    return response.text();
  }
}

function processOptions(home: string) {
  return { ...USER, cwd: home, env: { HOME: home, PATH: process.env.PATH } };
}
