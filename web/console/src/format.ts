// Formats numbers, times and ids for display.

import { parseMatchId } from "./pasted.js";
import type { SeatSet } from "./wire.js";

export function count(value: number): string {
  return Math.round(value).toLocaleString("en-US");
}

export function plural(value: number, one: string, many = `${one}s`): string {
  return `${count(value)} ${value === 1 ? one : many}`;
}

const COMPACT = new Intl.NumberFormat("en-US", {
  notation: "compact",
  maximumSignificantDigits: 3,
});

export function compact(value: number): string {
  return COMPACT.format(value);
}

export function mebibytes(bytes: number): string {
  return `${count(bytes / 2 ** 20)} MiB`;
}

/** Formats a duration as `12:05` or `1:12:05`. */
export function clock(seconds: number): string {
  const two = (value: number) => String(Math.floor(value)).padStart(2, "0");
  const [hours, minutes] = [Math.floor(seconds / 3600), Math.floor(seconds / 60) % 60];
  return `${hours > 0 ? `${hours}:${two(minutes)}` : minutes}:${two(seconds % 60)}`;
}

export const day = (unixMs: number): string =>
  new Date(unixMs).toLocaleDateString("en-GB", { dateStyle: "medium" });

export const timeOfDay = (unixMs: number): string => new Date(unixMs).toLocaleTimeString("en-GB");

export function date(unixS: number | null | undefined): string {
  return unixS ? `${day(1000 * unixS)}, ${timeOfDay(1000 * unixS)}` : "–";
}

export function duration(ms: number): string {
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 60_000) return `${(ms / 1000).toFixed(1)} s`;
  return ms < 600_000 ? `${Math.round(ms / 1000)} s` : `${Math.round(ms / 60_000)} min`;
}

export function age(seconds: number): string {
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  return seconds < 172_800
    ? `${Math.floor(seconds / 3600)} h`
    : `${Math.floor(seconds / 86_400)} d`;
}

export function sentence(text: string): string {
  return text.charAt(0).toUpperCase() + text.slice(1).replaceAll("_", " ");
}

/** The most seats that are named one by one, where a match may have hundreds. */
export const SEATS_LISTED = 12;

export function seatsIn(set: SeatSet): number[] {
  return Array.isArray(set) ? set : [...Array(8).keys()].filter((seat) => set & (1 << seat));
}

export function seatList(seats: number[]): string {
  const more = seats.length > SEATS_LISTED ? ` and ${seats.length - SEATS_LISTED} more` : "";
  return `${seats.length === 1 ? "seat" : "seats"} ${seats.slice(0, SEATS_LISTED).join(", ")}${more}`;
}

export function hostList(hosts: number[]): string {
  return hosts.toSorted((a, b) => a - b).join(", ");
}

/** A match id's random digits. Those before name its cell and group, and the last ones its date. */
export function shortId(id: string): string {
  return id.slice(16, 24);
}

export function matchName(match: { id: string; label: string }): string {
  return match.label || `Match ${shortId(match.id)}`;
}

/** What to ask the servers for. They know an unlabelled match by its id, and not by its name. */
export function searchFor(typed: string): string {
  const whole = parseMatchId(typed);
  if (typeof whole === "string") return whole;
  return typed.trim().replace(/^(?:match )?([0-9a-f]{8,})$/i, (_, id: string) => id.toLowerCase());
}

export function sum(values: number[]): number {
  return values.reduce((total, value) => total + value, 0);
}
