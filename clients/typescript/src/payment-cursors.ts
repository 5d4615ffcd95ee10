// The cursor of a merged list of payments.
//
// A proof gives a payment's block, but not its place in that block. So a block's payments are put in
// the order of their requests' ids, and a cursor names the block and the last id. No indexer can then
// move a payment to after a cursor that has passed it. Heights start again at a refounding, so every
// cursor after one names its generation.

import { hex } from "@scure/base";
import { FerryError } from "./errors.ts";
import { digest, text } from "./quay/codec.ts";
import type { Hex, Public } from "./types.ts";

const PLACE = /^(0|[1-9]\d{0,14})-(0|[1-9]\d{0,7})(g[1-9]\d?)?(?:-([0-9a-f]{64}))?$/;
const ABSENCE = /^([0-9a-f]{8})\.(\d{1,15})\.(.+)$/;

/** Past an indexer's entry `number` in a block, and then past the payments up to `request` in it. */
export interface Place {
  height: number;
  number: number;
  /** See {@link suffixOf}. */
  suffix: string;
  request: Hex;
}

/** An indexer has had no say in the `given` payments after `since`, and may know of more. */
export interface Absence {
  since: Place;
  given: number;
}

export interface Cursor extends Place {
  /** By {@link tagOf} each indexer's URL. */
  absences: Map<string, Absence>;
}

export function tagOf(url: string): string {
  return hex.encode(digest("ferrybridge/indexer", text(url)).slice(0, 4));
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
  const [place, ...rest] = cursor.split("~");
  const absences = rest.map((part): [string, Absence] => {
    const [, tag, given, since] = ABSENCE.exec(part) ?? [];
    if (!tag) throw unknown(cursor);
    return [tag, { since: placeIn(since!), given: Number(given) }];
  });
  return { ...placeIn(place!), absences: new Map(absences) };
}

export function placeText({ height, number, suffix, request }: Place): string {
  return `${height}-${number}${suffix}${request && `-${request}`}`;
}

export function cursorText(place: Place, absences: Map<string, Absence>): string {
  const parts = [...absences].map(([tag, it]) => `${tag}.${it.given}.${placeText(it.since)}`);
  return [placeText(place), ...parts].join("~");
}
