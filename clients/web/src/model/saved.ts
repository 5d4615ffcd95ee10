// What this browser remembers. A wallet is its words, and on a second line any outside signer's
// descriptor. That text is stored encrypted, unless its user has chosen no passphrase.

import { ACCOUNTS_MAX, Keys } from "@ferrybridge/client";

const WORDS = "ferrybridge/words";
const LOCKED = "ferrybridge/locked";
const ACCOUNT = "ferrybridge/account-number";
const NODE = "ferrybridge/keelchain-node";
const YEAR_SECONDS = 365 * 86_400;

export function secretOf(words: string, signer: string): string {
  return signer ? `${words}\n${signer}` : words;
}

export function partsOf(secret: string): { words: string; signer?: string } {
  const [words = "", signer] = secret.split("\n");
  return { words, signer };
}

export function keysIn(secret: string): Keys {
  const { words, signer } = partsOf(secret);
  return Keys.fromMnemonic(words, signer);
}

export function savedWords(): string | null {
  return sessionStorage.getItem(WORDS) ?? localStorage.getItem(WORDS);
}

/**
 * Keeps the words for good, or only until this tab is closed. It is false, and keeps nothing, if
 * that would overwrite a wallet that another tab has saved meanwhile.
 */
export function saveWords(words: string, isForGood: boolean): boolean {
  const storage = isForGood ? localStorage : sessionStorage;
  if ((storage.getItem(WORDS) ?? words) !== words) return false;
  storage.setItem(WORDS, words);
  return true;
}

/** It is false, and changes nothing, if another tab has replaced or removed them meanwhile. */
export function replaceWords(old: string, words: string): boolean {
  const holders = [localStorage, sessionStorage].filter((it) => it.getItem(WORDS) === old);
  holders.forEach((storage) => storage.setItem(WORDS, words));
  return holders.length > 0;
}

/** Another tab may have saved other words, which the user hasn't been shown. Those stay. */
export function forgetWords(words: string): void {
  for (const storage of [localStorage, sessionStorage]) {
    if (storage.getItem(WORDS) === words) storage.removeItem(WORDS);
  }
}

/** It changes each time that any tab locks the wallet. It is stored, so a frozen tab can't miss it. */
export function lastLock(): string | null {
  return localStorage.getItem(LOCKED);
}

export function lockEveryTab(): void {
  localStorage.setItem(LOCKED, crypto.randomUUID());
}

/** Which account of the words whose first has these keys was open last. */
export function chosenAccount(first: Keys): number {
  const number = Number(localStorage.getItem(`${ACCOUNT}/${first.accountKey}`));
  return first.hasSiblings && Number.isInteger(number) && number >= 0 && number < ACCOUNTS_MAX
    ? number
    : 0;
}

export function chooseAccount(first: Keys, number: number): void {
  localStorage.setItem(`${ACCOUNT}/${first.accountKey}`, String(number));
}

export function chosenNode(): string | null {
  return localStorage.getItem(NODE);
}

/** The server reads the cookie to let the page reach that origin, from the next load on. */
export function chooseNode(url: URL | null): void {
  if (url) localStorage.setItem(NODE, url.href);
  else localStorage.removeItem(NODE);
  const life = url ? YEAR_SECONDS : 0;
  document.cookie = `keelchain-origin=${url?.origin ?? ""}; max-age=${life}; samesite=lax`;
}
