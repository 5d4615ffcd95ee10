// Payment keys. Quay accepts one payment under each key of an account, and keeps a row that proves it.
// So a payment may be signed any number of times, by any number of programs, with nothing stored.

import { hex } from "@scure/base";
import { FerryError, KeyUsedError, MayHaveLandedError } from "../errors.ts";
import type { Hex } from "../types.ts";
import type { Confirmed, Quay } from "./client.ts";
import { blob, digest, id32, text } from "./codec.ts";
import { lookalikeFault } from "./lookalikes.ts";
import { type Action, paymentTermsOf } from "./requests.ts";
import { row, type Row } from "./rows.ts";

type KeyUse =
  | { is: "closed" }
  | { is: "paid"; payee: Hex; amount: number; confirmed: Confirmed }
  | { is: "unknown" };

/**
 * What Quay proves of a key.
 * - `unpaid`: as of block `height`. A request that is under way could still pay it.
 * - `paid` and `closed` are final. `payee` is a digest of the script, or of the account and the memo.
 * - `unknown`: it made a withdrawal on a bridge that this one has replaced.
 */
export type KeyStanding = KeyUse | { is: "unpaid"; height: number };

/** The row of the key with this digest. */
export function keyRow(account: Hex, key: Hex): Row<KeyUse> {
  const place = digest("quay/payment-key/row", id32(account), id32(key));
  return row(228, [blob(place)], (from) =>
    from.variant<KeyUse>(
      () => ({ is: "closed" }),
      () => ({
        is: "paid",
        payee: from.id32(),
        amount: from.number(),
        confirmed: {
          id: from.id32(),
          height: from.number(),
          number: from.option(() => from.number()),
        },
      }),
      () => ({ is: "unknown" }),
    ),
  );
}

export class PaymentKey {
  readonly #digest: Hex;
  readonly #row: Row<KeyUse>;

  constructor(
    private readonly quay: Quay,
    account: Hex,
    private readonly name: string,
  ) {
    if (typeof name !== "string" || name === "") {
      throw new FerryError("a payment's key must be some text");
    }
    // A spreadsheet saves 00101 as 101, so those are one key.
    const canonical = name.replace(/^0+(?=[0-9]+$)/, "");
    this.#digest = hex.encode(digest("quay/payment-key", id32(account), text(canonical)));
    this.#row = keyRow(account, this.#digest);
  }

  /** All that Quay sees of it, for a new request. */
  get digest(): Hex {
    this.#checkName();
    return this.#digest;
  }

  /** A name that only looks like another is refused, unless an earlier release used it. */
  async standing(): Promise<KeyStanding> {
    const read = await this.quay.read([this.#row]);
    const used = read.get(this.#row);
    if (used) return used;
    this.#checkName();
    return { is: "unpaid", height: read.header.height };
  }

  #checkName(): void {
    const fault = lookalikeFault(this.name);
    if (fault !== null) throw new FerryError(`the key ${fault}`);
  }

  /** How it made this payment, or null while it is unpaid. It throws if it was used in another way. */
  async confirmationOf(action: Action): Promise<Confirmed | null> {
    const [standing, key] = [await this.standing(), `the key ${JSON.stringify(this.name)}`];
    if (standing.is === "unpaid") return null;
    if (standing.is === "closed") throw new KeyUsedError(`${key} was closed unpaid`);
    if (standing.is === "unknown") {
      const doubt = `${key} made a withdrawal on the bridge that this one replaces`;
      throw new MayHaveLandedError(() => {}, doubt);
    }
    const [payee, amount] = paymentTermsOf(action);
    if (standing.payee === hex.encode(payee) && standing.amount === amount)
      return standing.confirmed;
    throw new KeyUsedError(`${key} has paid another payee, amount or memo`);
  }
}
