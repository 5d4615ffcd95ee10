// Keys that look the same as others. Quay knows a key by its bytes, so one that only looks like a paid
// one would be paid again. `crates/roles/wallet/src/lookalikes.rs` has the same rules.

const INVISIBLE = /[\p{Cc}\p{Cf}\p{Default_Ignorable_Code_Point}]/gu;
/** These are usual in invoices' numbers, and don't look like what NFKC would make of them. */
const NO_SIGNS = /[^ªº¹²³¼½¾№™]+/gu;
const ALPHABETS = [/\p{Script=Latin}/u, /\p{Script=Greek}/u, /\p{Script=Cyrillic}/u];

/** Why `name` could be taken for another name, or null. It follows a noun: "the key ...". */
export function lookalikeFault(name: string): string | null {
  const plain = name
    .replace(INVISIBLE, "")
    .replace(NO_SIGNS, (run) => run.normalize("NFKC"))
    .replace(/\p{White_Space}/gu, " ")
    .replace(/\p{Dash}/gu, "-")
    .trim();
  const [own, expected] = [[...name], [...plain]];
  const differing = own.find((character, place) => character !== expected[place]);
  if (differing !== undefined) {
    const at = codeOf(differing);
    return `looks the same as ${JSON.stringify(plain)}, but differs at ${at}; write it that way`;
  }
  const alphabets = own.map((letter) => ALPHABETS.find((alphabet) => alphabet.test(letter)));
  const place = alphabets.findIndex((one, nth) => one && (alphabets[nth + 1] ?? one) !== one);
  if (place < 0) return null;
  const odd = own[own[place]!.charCodeAt(0) < 0x80 ? place + 1 : place]!;
  return `mixes alphabets that look alike within a word, at ${codeOf(odd)}`;
}

function codeOf(character: string): string {
  return `U+${character.codePointAt(0)!.toString(16).toUpperCase().padStart(4, "0")}`;
}
