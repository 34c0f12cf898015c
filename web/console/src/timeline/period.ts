/** What the stalls, connections and spans of a timeline have in common. */
export interface Period {
  from_unix_ms: number;
  until_unix_ms: number;
}

export const lengthMs = (period: Period): number => period.until_unix_ms - period.from_unix_ms;
