// Tells a seat that another game has taken from one that this client's own late `hello` has.

/**
 * For this long after the client starts, a `hello` sent before the page was reloaded may still
 * arrive at an edge.
 */
const RELOAD_GRACE_MS = 30_000;
const ABANDONED_HELLOS_MAX = 8;
/**
 * The longest that an abandoned `hello` can take to arrive. No connection survives a longer outage.
 */
const ABANDONED_HELLO_LIFE_MS = 600_000;

export class Displacements {
  /** Whether a working connection has ever been displaced. */
  hasHadOne = false;
  /**
   * The times at which attempts were abandoned after sending `hello`. Each of those messages may
   * still reach the room, which would then disconnect this same client as displaced.
   */
  private abandonedHellos: number[] = [];
  private reloadGraceUntil = performance.now() + RELOAD_GRACE_MS;

  helloAbandoned(now: number): void {
    console.assert(now >= (this.abandonedHellos.at(-1) ?? now), "the newest is last");
    this.abandonedHellos = [...this.abandonedHellos, now].slice(-ABANDONED_HELLOS_MAX);
  }

  /**
   * Notes a `displaced` close, and returns whether a late `hello` from this client may have caused it.
   * Each `hello` excuses only one, so two real clients cannot keep taking a seat from each other.
   */
  excuse(now: number): boolean {
    this.hasHadOne = true;
    if (now < (this.abandonedHellos.pop() ?? -Infinity) + ABANDONED_HELLO_LIFE_MS) return true;
    const mayBeFromReload = now < this.reloadGraceUntil;
    this.reloadGraceUntil = 0;
    return mayBeFromReload;
  }
}
