// A player's network, which a test can cut.

import WebSocket from "ws";
import type { Dial } from "../../sdk/src/index.js";
import type { Api } from "./server.js";

export class Line {
  isDown = false;
  private readonly sockets: WebSocket[] = [];

  constructor(private readonly api: Api) {}

  readonly dial: Dial = (url) => {
    if (this.isDown) throw new Error("no network");
    const socket = new WebSocket(url, { ca: this.api.ca });
    this.sockets.push(socket);
    return socket;
  };

  /** Breaks every connection, so that its edge knows at once. */
  cut(): void {
    this.isDown = true;
    for (const socket of this.sockets.splice(0)) socket.terminate();
  }

  /** Lets nothing more reach the edges, not even the end of a connection. Returns a function that closes those. */
  mute(): () => void {
    this.isDown = true;
    const sockets = this.sockets.splice(0);
    for (const socket of sockets) {
      socket.removeAllListeners().on("error", () => {});
      socket.send = socket.close = socket.terminate = () => {};
    }
    return () => sockets.forEach((socket) => WebSocket.prototype.terminate.call(socket));
  }
}
