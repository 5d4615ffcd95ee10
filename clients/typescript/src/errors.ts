import type { Hex } from "./types.ts";

/** Every error that this client throws on purpose. */
export class FerryError extends Error {}

/** A node's answer failed its checks, and no other node gave one that passed. */
export class ProofError extends FerryError {
  override name = "ProofError";
}

/** Two rival blocks both have certificates, so Quay itself is unsafe. The client stops for good. */
export class ForkError extends FerryError {
  override name = "ForkError";
}

/**
 * Nodes kept a request out of blocks, at no cost. Nothing proves that, and until its expiry it could
 * still land if the reason passes. `quay.settle` waits for the final answer.
 */
export class RejectedError extends FerryError {
  override name = "RejectedError";
}

/** No block holds the request, and none ever will. This is proven, so signing it anew is safe. */
export class ExpiredError extends FerryError {
  override name = "ExpiredError";

  constructor() {
    super("the request expired without being executed, and cost nothing");
  }
}

/**
 * A payment can't land any more, and nothing shows whether it did: count it neither as paid nor as
 * unpaid. In a wallet, every new payment to that payee fails like this too, with nothing signed,
 * until `dismiss` is called.
 */
export class MayHaveLandedError extends FerryError {
  override name = "MayHaveLandedError";
  /** The id of the request in doubt, if the call was about that one or there is no other. */
  request?: Hex;
  /**
   * The ids of all the requests in doubt, from a wallet. They share a nonce, so at most one has landed.
   * It is empty for a Keelchain payment, and for one that an older client stored.
   */
  requests: Hex[] = [];

  /** Call `dismiss` once a person has been told, or the balance has been checked. */
  constructor(
    public dismiss: () => void,
    doubt = "an earlier request to that payee, which a node turned down, may have landed after " +
      "all, so nothing was signed",
  ) {
    super(`${doubt}. Check your balance before you try again`);
  }
}

/**
 * Nothing was signed, because an earlier payment to that payee is among the wallet's `unanswered`.
 * `resume` finds out what came of it.
 */
export class UnansweredError extends FerryError {
  override name = "UnansweredError";

  constructor() {
    super("an earlier payment to that payee may have been made, so nothing was signed");
  }
}

/** Nothing was signed, because the wallet has `dropped` payments. `sendAgain` or `giveUp` each. */
export class DroppedError extends FerryError {
  override name = "DroppedError";

  constructor(txid: string) {
    super(
      `Keelchain has dropped the earlier payment ${txid}, so nothing was signed. ` +
        "Send that again or give it up first",
    );
  }
}

/** Nothing was signed, because Keelchain's going fee is now well over the payment's `feeMax`. */
export class FeeRoseError extends FerryError {
  override name = "FeeRoseError";

  /** `fee` is what the payment would take now. */
  constructor(readonly fee: number) {
    super("Keelchain's fee has risen since it was shown, so nothing was signed");
  }
}

/** A block holds the request, and it changed nothing but for its fee. This is proven and final. */
export class RefusedError extends FerryError {
  override name = "RefusedError";
}

/** No node answered in time. A request may yet land: send the same one again, never a new one. */
export class UnreachableError extends FerryError {
  override name = "UnreachableError";
}

/**
 * The nodes, the network file or what is in storage are of a version that this client doesn't read.
 * A request that was sent may yet land, as after an {@link UnreachableError}.
 */
export class VersionError extends FerryError {
  override name = "VersionError";
}

/** Nothing was paid, and nothing ever will be under this key: it is closed, or it made another payment. */
export class KeyUsedError extends FerryError {
  override name = "KeyUsedError";
}

/** The Keelchain node is down, or refused a call. */
export class KeelchainError extends FerryError {
  override name = "KeelchainError";
}

export function messageOf(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** Throws a {@link ProofError} unless `holds`. */
export function demand(holds: unknown, otherwise: string): asserts holds {
  if (!holds) throw new ProofError(otherwise);
}
