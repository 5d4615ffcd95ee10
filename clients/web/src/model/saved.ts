// What this browser remembers.

const WORDS = "ferrybridge/words";
const NODE = "ferrybridge/keelchain-node";
const YEAR_SECONDS = 365 * 86_400;

export function savedWords(): string | null {
  return sessionStorage.getItem(WORDS) ?? localStorage.getItem(WORDS);
}

/** Keeps the words for good, or only until this tab is closed. */
export function saveWords(words: string, isForGood: boolean): void {
  (isForGood ? localStorage : sessionStorage).setItem(WORDS, words);
}

export function forgetWords(): void {
  localStorage.removeItem(WORDS);
  sessionStorage.removeItem(WORDS);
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
