// What `#websocket` means outside Node. Node 20 has none of its own, and gets the `ws` package.
export default globalThis.WebSocket;
