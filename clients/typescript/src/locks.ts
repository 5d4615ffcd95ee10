// Locks: coins that Quay holds for a payee until a secret is shown, or else returns.

import { sha256 } from "@noble/hashes/sha2.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { accountOf } from "./accounts.ts";
import { FerryError, ForkError } from "./errors.ts";
import type { Quay } from "./quay/client.ts";
import { id32, raw32 } from "./quay/codec.ts";
import { firstNonce, signRequest, strangerKey, type Timeout } from "./quay/requests.ts";
import { row } from "./quay/rows.ts";
import type { Hex, Network } from "./types.ts";

const ROWS_A_READ = 100;

/** What Quay proves of a lock. The secret still works on one that is `overdue`. The rest are final. */
export interface Lock {
  id: Hex;
  from: string;
  to: string;
  amount: number;
  hash: Hex;
  timeout: Timeout;
  /** Any text that the payer chose. */
  memo: string;
  state: "open" | "overdue" | "unlocked" | "returned" | "declined";
  /** Once it is unlocked. */
  secret?: Hex;
}

export function newSecret(): Hex {
  return hex.encode(randomBytes(32));
}

/** What a lock for this secret is made under. */
export function hashOfSecret(secret: Hex): Hex {
  return hex.encode(sha256(raw32(secret)));
}

export class Locks {
  constructor(
    private readonly quay: Quay,
    private readonly network: Network,
  ) {}

  /** Null if it was never made, or ended over 30 days ago. Check all of its terms before you rely on it. */
  async get(id: Hex): Promise<Lock | null> {
    await this.quay.refresh();
    return this.quay.get(this.#row(id));
  }

  /** Some locks, as of any block that this client has not seen passed. */
  async read(ids: Hex[]): Promise<(Lock | null)[]> {
    const locks = [];
    for (let first = 0; first < ids.length; first += ROWS_A_READ) {
      const wanted = ids.slice(first, first + ROWS_A_READ).map((id) => this.#row(id));
      const read = await this.quay.read(wanted);
      locks.push(...wanted.map((row) => read.get(row)));
    }
    return locks;
  }

  /**
   * Pays a lock to its payee. It is free and needs no key, and it succeeds if someone else has done so
   * already. Anyone can read the secret afterwards.
   */
  async unlock(id: Hex, secret: Hex): Promise<Lock> {
    const action = { unlock: { lock: id, secret } };
    const terms = {
      nonce: firstNonce(),
      expiry_s: await this.quay.boundedExpiry(),
      fee: 0,
      action,
    };
    let failure: unknown = new FerryError("the lock's row is gone");
    // A free request spends no nonce, so the payee's own key would be left with a gap.
    await this.quay.submit(signRequest(strangerKey(), this.network.id, terms)).catch((error) => {
      if (error instanceof ForkError) throw error;
      failure = error;
    });
    const lock = await this.get(id);
    if (lock?.state !== "unlocked") throw failure;
    return lock;
  }

  #row(id: Hex) {
    return row(220, [id32(id)], (from): Lock => {
      const account = () => accountOf(from.id32(), this.network);
      const terms = {
        from: account(),
        to: account(),
        amount: from.number(),
        hash: from.id32(),
        timeout: from.variant<Timeout>(
          () => ({ time_s: from.number() }),
          () => ({ keelchain_height: from.number() }),
        ),
        memo: new TextDecoder("utf-8", { ignoreBOM: true }).decode(from.blob()),
      };
      // Whether it is from before a refounding.
      from.byte();
      const standing = from.variant<Pick<Lock, "state" | "secret">>(
        () => ({ state: "open" }),
        () => ({ state: "overdue" }),
        () => ({ state: "unlocked", secret: from.id32() }),
        () => ({ state: from.byte() ? "declined" : "returned" }),
      );
      return { id: id.toLowerCase(), ...terms, ...standing };
    });
  }
}
