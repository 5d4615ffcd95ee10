// Reading what the wallet service posts to a webhook, which it signs as Standard Webhooks says.

import { equalBytes } from "@noble/curves/utils.js";
import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import { FerryError } from "../errors.ts";
import type {
  Deposit,
  DepositState,
  Entry,
  Invoice,
  InvoiceState,
  Payout,
  PayoutState,
} from "./models.ts";

/** An older signature may be a recording. */
const AGE_MAX_S = 300;

/** The service didn't sign that call, or not lately. */
export class BadEventError extends FerryError {
  override name = "BadEventError";
}

/** It may come again, from any copy of the service, and then has the same `id`. */
export type ServiceEvent = { id: string; timestamp: string } & (
  | { type: "entry"; data: Entry }
  | { type: `invoice.${InvoiceState}`; data: Invoice }
  | { type: `deposit.${DepositState}`; data: Deposit }
  | { type: `payout.${PayoutState | "overdue"}`; data: Payout }
);

/** The event in a call, given the text of the service's secret file and the body's exact bytes. */
export function readEvent(
  secret: string,
  headers: Headers | Record<string, string | string[] | undefined>,
  body: Uint8Array | string,
): ServiceEvent {
  const named = new Headers(headers as HeadersInit);
  const header = (name: string) => named.get(`webhook-${name}`) ?? "";
  const [id, sentS] = [header("id"), header("timestamp")];
  const bytes = typeof body === "string" ? utf8ToBytes(body) : body;
  const signed = concatBytes(utf8ToBytes(`${id}.${sentS}.`), bytes);
  const given = header("signature").split(" ").map(utf8ToBytes);
  const isSignedWith = (word: string) => {
    const own = base64.encode(hmac(sha256, base64.decode(word.replace(/^whsec_/, "")), signed));
    return given.some((signature) => equalBytes(signature, utf8ToBytes(`v1,${own}`)));
  };
  if (!secret.match(/\S+/g)?.some(isSignedWith))
    throw new BadEventError("that event has no good signature");
  if (!(Math.abs(Date.now() / 1_000 - Number(sentS)) <= AGE_MAX_S)) {
    throw new BadEventError("that event's signature is too old, or one machine's clock is wrong");
  }
  return { ...JSON.parse(new TextDecoder().decode(bytes)), id };
}
