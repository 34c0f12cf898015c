// Whether the seats bear a referee out. One that plays by other rules than they did must blame nobody.

import type { Occupant } from "./result.js";

/** What a player has spoken of. */
type Claim = "hash" | "digest" | "outcome";

export class Support {
  /** For each kind of claim, the last turn for which a player said the same as the referee. */
  private readonly lastTrue = new Map<Claim, number>();
  /** The turn of each player's first false claim of each kind. A seat stands for its last occupant. */
  private readonly lies = new Map<number | Occupant, Map<Claim, number>>();

  /** Notes a claim about `turn`. Hashes and digests must come in the order of turns. */
  note(player: number | Occupant, claim: Claim, turn: number, isTrue: boolean): void {
    if (isTrue) return void this.lastTrue.set(claim, turn);
    const lies = this.lies.get(player) ?? new Map<Claim, number>();
    this.lies.set(player, lies.set(claim, lies.get(claim) ?? turn));
  }

  /**
   * The first turn for which a player is blamed on the referee's word alone. A patch can also change
   * just how a world is saved, so that needs support too, unless the match `namesBuild`. Neither the
   * build nor another seat's word counts against a player whose world may be the true one.
   */
  firstUnsupported(namesBuild: boolean): number | null {
    const isSupported = (lies: Map<Claim, number>, [claim, turn]: [Claim, number]) => {
      const hasSameWorld = (this.lastTrue.get("hash") ?? -1) >= turn;
      const isConfirmed = namesBuild || this.lastTrue.has(claim);
      if (claim === "digest") return hasSameWorld && isConfirmed;
      return hasSameWorld || (isConfirmed && !lies.has("hash"));
    };
    const unsupported = [...this.lies.values()].filter(
      (lies) => ![...lies].some((lie) => isSupported(lies, lie)),
    );
    const turns = unsupported.flatMap((lies) => [...lies.values()]);
    return turns.length > 0 ? Math.min(...turns) : null;
  }
}
