// A BIP 39 mnemonic, as people write one down: in any case, on several lines, or numbered.

import { validateMnemonic } from "@scure/bip39";
import { wordlist } from "@scure/bip39/wordlists/english.js";
import { FerryError } from "./errors.ts";

const COUNTS = [12, 15, 18, 21, 24];

/** The mnemonic in `text`, in lower case with single spaces. No error quotes a word. */
export function mnemonicIn(text: string): string {
  const words = inOrder(text.toLowerCase().match(/[\p{L}\p{M}]+|\d+/gu) ?? []);
  if (!COUNTS.includes(words.length))
    throw refusal(`their count is ${words.length}, and must be 12, 15, 18, 21 or 24`);
  const unknown = words.findIndex((word) => !wordlist.includes(word));
  if (unknown >= 0) throw refusal(`word ${unknown + 1} is misspelt`);
  const mnemonic = words.join(" ");
  if (validateMnemonic(mnemonic, wordlist)) return mnemonic;
  throw refusal("their checksum fails, so one is wrong or out of order");
}

/** Numbered words may be in columns, so they go by their numbers. */
function inOrder(tokens: string[]): string[] {
  const isNumber = (token: string) => /^\d/.test(token);
  if (!tokens.some(isNumber)) return tokens;
  const numbers = tokens.filter((_, at) => at % 2 === 0).map(Number);
  const words = numbers.map((_, at) => tokens[2 * numbers.indexOf(at + 1) + 1]);
  if (words.every((word) => word !== undefined && !isNumber(word))) return words as string[];
  throw refusal("their numbering must give each word a number of its own, from 1 up");
}

function refusal(why: string): FerryError {
  return new FerryError(`those are not a wallet's words: ${why}`);
}
