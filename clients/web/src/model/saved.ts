// What this browser remembers.

const WORDS = "ferrybridge/words";
const NODE = "ferrybridge/keelchain-node";
const YEAR_SECONDS = 365 * 86_400;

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

/** Another tab may have saved other words, which the user hasn't been shown. Those stay. */
export function forgetWords(words: string): void {
  for (const storage of [localStorage, sessionStorage]) {
    if (storage.getItem(WORDS) === words) storage.removeItem(WORDS);
  }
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
