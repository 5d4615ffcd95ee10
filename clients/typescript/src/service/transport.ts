// JSON over HTTP, repeated until the wallet service answers.

import { FerryError } from "../errors.ts";
import { sleep } from "../sleep.ts";

/** Longer than the service waits for Quay, or holds a call that asks it to wait. */
const TIMEOUT_MS = 120_000;
const PAUSE_MIN_MS = 50;
const PAUSE_MAX_MS = 1_000;

/** The service refused a call, which changed nothing. `code` is as in its OpenAPI document. */
export class ServiceError extends FerryError {
  override name = "ServiceError";

  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}

/** No answer came in time. A payout may have been recorded, so call again with the same key. */
export class ServiceUnavailableError extends ServiceError {
  override name = "ServiceUnavailableError";
}

export type Query = Record<string, string | number | boolean | undefined>;

/** It follows no redirect, so the token goes only to `url`. */
export class Transport {
  readonly #url: string;
  readonly #headers: Headers;
  readonly #patienceMs: number;

  constructor(url: string, token: string, patienceMs: number) {
    if (!/^https?:\/\//.test(url))
      throw new RangeError(`${url} must begin with http:// or https://`);
    this.#url = url.replace(/\/+$/, "");
    const authorization = `Bearer ${token.trim()}`;
    this.#headers = new Headers({ authorization, "content-type": "application/json" });
    this.#patienceMs = patienceMs;
  }

  /** The answer's text. The call is a POST if it has a `body`. */
  async text(path: string, query: Query = {}, body?: object): Promise<string> {
    const given = Object.entries(query).filter(([, value]) => value !== undefined);
    const search = new URLSearchParams(given.map(([name, value]) => [name, String(value)]));
    const [deadline, sent] = [Date.now() + this.#patienceMs, body && JSON.stringify(body)];
    let mayHaveArrived = false;
    for (let pauseMs = PAUSE_MIN_MS; ; pauseMs = Math.min(2 * pauseMs, PAUSE_MAX_MS)) {
      try {
        return await this.#attempt(`${this.#url}${path}?${search}`, sent);
      } catch (error) {
        if (!(error instanceof ServiceUnavailableError)) {
          // `invalid` judges the call alone, so an earlier attempt would have had the same answer.
          if (!(error instanceof ServiceError) || !mayHaveArrived || error.code === "invalid")
            throw error;
          const message = `an attempt had no answer, and the next was refused: ${error.message}`;
          throw new ServiceUnavailableError(error.code, message);
        }
        if (Date.now() + pauseMs > deadline) throw error;
        mayHaveArrived = body !== undefined;
      }
      await sleep(pauseMs);
    }
  }

  async call<T>(path: string, query?: Query, body?: object): Promise<T> {
    return JSON.parse(await this.text(path, query, body));
  }

  async #attempt(url: string, body: string | undefined): Promise<string> {
    const [method, signal] = [body ? "POST" : "GET", AbortSignal.timeout(TIMEOUT_MS)];
    let status: number, text: string;
    try {
      const answer = await fetch(url, {
        method,
        body,
        signal,
        headers: this.#headers,
        redirect: "manual",
      });
      [status, text] = [answer.status, await answer.text()];
    } catch (error) {
      const why = (error as Error).cause ?? error;
      throw new ServiceUnavailableError("unavailable", `${this.#url} doesn't answer: ${why}`);
    }
    if (status === 200) return text;
    const { code = "http", message = `status ${status}: ${text.slice(0, 200)}` } = problemIn(text);
    const mayPass = status === 408 || status === 429 || status >= 500;
    throw mayPass ? new ServiceUnavailableError(code, message) : new ServiceError(code, message);
  }
}

/** A proxy's answer need not be JSON. */
function problemIn(text: string): { code?: string; message?: string } {
  try {
    return JSON.parse(text) ?? {};
  } catch {
    return {};
  }
}
