// How amounts, names and waits are written.

import { formatCoins } from "@ferrybridge/client";

const NO_BREAK = "\u00a0";

/** Exact, with thousands grouped: 1,234.5. */
export function amount(units: number): string {
  const [whole = "", fraction] = formatCoins(units).split(".");
  const grouped = whole.replace(/\B(?=(\d{3})+$)/g, ",");
  return fraction ? `${grouped}.${fraction}` : grouped;
}

export function coins(units: number): string {
  const text = amount(units);
  return `${text} ${text === "1" ? "coin" : "coins"}`;
}

export function count(number: number, noun: string): string {
  return `${Number(number).toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;
}

export function shorten(name: string): string {
  return name.length > 20 ? `${name.slice(0, 8)}…${name.slice(-6)}` : name;
}

/** In the reader's own time zone, which it names. */
export function date(timeMs: number): string {
  return new Date(timeMs).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "long" });
}

export function duration(ms: number): string {
  const seconds = Math.max(1, Math.round(ms / 1000));
  if (seconds < 120) return count(seconds, "second");
  if (seconds < 2 * 3600) return count(Math.round(seconds / 60), "minute");
  if (seconds < 48 * 3600) return count(Math.round(seconds / 3600), "hour");
  return count(Math.round(seconds / 86400), "day");
}

/** How long so many blocks take, or just the blocks if the pace is unknown. */
export function about(blocks: number, blockMs: number | null): string {
  return `about ${blockMs === null ? count(blocks, "block") : duration(blocks * blockMs)}`;
}

/** A number of Keelchain blocks, and how long they take if the pace is known. */
export function wait(blocks: number, blockMs: number | null): string {
  const text = count(blocks, "block");
  if (blockMs === null) return text;
  return `${text} ${`(about ${duration(blocks * blockMs)})`.replaceAll(" ", NO_BREAK)}`;
}
