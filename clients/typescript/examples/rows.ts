// Reading a CSV of payouts, as a spreadsheet may have saved it.

import { readFileSync } from "node:fs";
import { parse } from "csv-parse/sync";
import { parseCoins, scriptOf, type Withdrawing } from "../src/index.ts";

const COLUMNS = ["id", "address", "coins"];

export type Row = Withdrawing & { id: string };

/** What the journal calls a row. A spreadsheet saves 00101 as 101, so those are one id. */
export function nameOf(id: string): string {
  return id.replace(/^0+(?=\d+$)/, "");
}

/** The whole file is checked before anything is paid. */
export function readRows(path: string, feeMax: number): Row[] {
  const records = parse<Record<string, string>>(readFileSync(path), {
    columns: checkedHeader,
    record_delimiter: ["\r\n", "\n", "\r"],
    trim: true,
    bom: true,
    skip_empty_lines: true,
    skip_records_with_empty_values: true,
  });
  if (records.length === 0) throw new Error(`${path} has no rows to pay`);
  const seen = new Set<string>();
  return records.map(({ id = "", address = "", coins = "" }, nth) => {
    try {
      checkId(id, seen);
      scriptOf(address);
      return { id, address, amount: parseCoins(coins), feeMax };
    } catch (error) {
      throw new Error(`${id || `row ${nth + 1}`}: ${(error as Error).message}`);
    }
  });
}

function checkedHeader(given: string[]): string[] {
  const names = given.map((name) => name.toLowerCase());
  for (const column of COLUMNS) {
    const { length } = names.filter((name) => name === column);
    if (length === 1) continue;
    throw new Error(
      `the first line has ${length} columns named ${column}. ` +
        `It must have one each of ${COLUMNS.join(", ")}, with commas between`,
    );
  }
  return names;
}

function checkId(id: string, seen: Set<string>): void {
  // This also refuses what a spreadsheet has turned into a date or an exponent.
  if (!/^[a-z0-9_-]{1,64}$/.test(id))
    throw new Error("an id is made of 1 to 64 small letters, digits, _ and -");
  if (/^\d{15}0+$/.test(nameOf(id)))
    throw new Error("a spreadsheet may have rounded this id, since it keeps only 15 digits");
  if (seen.has(nameOf(id))) throw new Error("an earlier row has this id, leading zeros aside");
  seen.add(nameOf(id));
}
