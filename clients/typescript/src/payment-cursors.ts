// The cursor of a merged list of payments.
//
// A proof gives a payment's block, but not its place in that block. So a block's payments are put in
// the order of their requests' ids, and a cursor names the block and the last id. No indexer can then
// move a payment to after a cursor that has passed it. Heights start again at a refounding, so every
// cursor after one names its generation.

import { FerryError } from "./errors.ts";
import type { Hex, Public } from "./types.ts";

const PLACE = /^(0|[1-9]\d{0,14})-(0|[1-9]\d{0,7})(g[1-9]\d?)?(?:-([0-9a-f]{64}))?$/;
/** A place, and then its count. Earlier releases put notes of absent indexers after a `~`. */
const CURSOR = /^([^.~]*)(?:\.(\d{1,5})\.(\d{1,10})|~.+)?$/;

/** Past an indexer's entry `number` in a block, and then past the payments up to `request` in it. */
export interface Place {
  height: number;
  number: number;
  /** See {@link suffixOf}. */
  suffix: string;
  request: Hex;
}

export interface Cursor extends Place {
  /** What the account's count of payments was at that place, unless no count covers the place. */
  counted?: { sinceDay: number; count: number };
}

/** What follows the number in each cursor of a bridge. */
export function suffixOf({ generation }: Pick<Public, "generation">): string {
  return generation ? `g${generation}` : "";
}

export const OTHER_BRIDGE =
  "that cursor is from the other side of a refounding, so start with none";

function unknown(cursor: string): FerryError {
  return new FerryError(`no list gave the cursor ${JSON.stringify(cursor)}`);
}

export function placeIn(cursor: string): Place {
  const [, height, number, suffix = "", request = ""] = PLACE.exec(cursor) ?? [];
  if (!height) throw unknown(cursor);
  return { height: Number(height), number: Number(number), suffix, request };
}

export function cursorIn(cursor: string): Cursor {
  const [, place, sinceDay, count] = CURSOR.exec(cursor) ?? [];
  if (!place) throw unknown(cursor);
  const counted = count ? { sinceDay: Number(sinceDay), count: Number(count) } : undefined;
  return { ...placeIn(place), counted };
}

export function placeText({ height, number, suffix, request }: Place): string {
  return `${height}-${number}${suffix}${request && `-${request}`}`;
}

export function cursorText({ counted, ...place }: Cursor): string {
  return placeText(place) + (counted ? `.${counted.sinceDay}.${counted.count}` : "");
}
