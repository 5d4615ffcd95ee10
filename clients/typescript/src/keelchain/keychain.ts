// Every Keelchain address that a wallet can have, as `keychain.rs` derives them.
//
// A node can list an address's unspent coins, but not its past, so a wallet can't tell a gap from a run
// of spent addresses. Each chain therefore has a fixed number. See journal/fresh-addresses.md.

import { hex } from "@scure/base";
import { taprootTweakPubkey } from "@scure/btc-signer/utils.js";
import { mapPaced } from "../pacing.ts";
import type { Kept } from "../storage.ts";
import type { Hex } from "../types.ts";
import { inBulk } from "./bulk.ts";
import { type Chain, chainsOf, type FirstKey } from "./descriptors.ts";

/** Both chains fit in one scan of a node. */
export const ADDRESSES_A_CHAIN = 500;

/** Where an address is in its wallet: chain 0 is for receiving, and 1 for change. */
export interface Place {
  chain: number;
  index: number;
}

/** Its key refunds deposits, so Quay shows everyone whose it is. It is never given out as a fresh one. */
export const FIRST: Place = { chain: 0, index: 0 };

export interface Entry extends Pick<FirstKey, "key" | "origin"> {
  script: Hex;
}

const scriptFor = (outputKey: Uint8Array) => `5120${hex.encode(outputKey)}`;

export class Keychain {
  readonly #chains: Chain[];
  readonly #entries = new Map<number, Entry>();
  readonly #places = new Map<Hex, Place>();
  #loading?: Promise<Hex[]>;

  /** The addresses that the first key's descriptor names, and then those of `change`. */
  constructor(
    private readonly first: FirstKey,
    change?: string,
  ) {
    this.#chains = [first.descriptor, change ?? []].flat().flatMap(chainsOf).slice(0, 2);
  }

  /** How many chains it has. A descriptor with no wildcard has none, but only its first address. */
  get chainCount(): number {
    return this.#chains.length;
  }

  /** An address that is to be paid or signed for. It is derived anew, whatever storage has. */
  entryAt(place: Place): Entry {
    const [chain, at] = [this.#chains[place.chain], place.chain * ADDRESSES_A_CHAIN + place.index];
    const known = this.#entries.get(at);
    if (known) return known;
    // A key that is derived from a public one has its point.
    const key = chain ? chain.parent.deriveChild(place.index).publicKey!.slice(1) : this.first.key;
    const origin = chain
      ? { ...chain.origin, path: [...chain.origin.path, place.index] }
      : this.first.origin;
    const entry = { key, origin, script: scriptFor(taprootTweakPubkey(key, new Uint8Array())[0]) };
    this.#entries.set(at, entry);
    this.#places.set(entry.script, place);
    return entry;
  }

  /** Where a script is, if it is the wallet's. Before {@link load}, it knows only those it has given. */
  placeOf(script: Hex): Place | undefined {
    return script === this.entryAt(FIRST).script ? FIRST : this.#places.get(script);
  }

  /** All of its scripts, in order. Deriving them takes a browser seconds, so `cache` keeps them. */
  load(cache?: Kept<Hex[]>): Promise<Hex[]> {
    return (this.#loading ??= this.#load(cache));
  }

  async #load(cache?: Kept<Hex[]>): Promise<Hex[]> {
    const places = this.#chains.flatMap((_, chain) =>
      Array.from({ length: ADDRESSES_A_CHAIN }, (_, index) => ({ chain, index })),
    );
    if (places.length === 0) return [this.entryAt(FIRST).script];
    let scripts = ignoringFailure(() => cache?.get()) ?? [];
    if (
      scripts.length !== places.length ||
      scripts.at(-1) !== this.entryAt(places.at(-1)!).script
    ) {
      // Only Node has this worker. A browser would fetch two megabytes to start it.
      const parents = this.#chains.map(({ parent }) => parent.publicExtendedKey);
      const keys = await inBulk({ name: "derive", given: { parents, count: ADDRESSES_A_CHAIN } });
      scripts = keys?.map(scriptFor) ?? (await mapPaced(places, (at) => this.entryAt(at).script));
      ignoringFailure(() => cache?.set(scripts));
    }
    scripts.forEach((script, at) => this.#places.set(script, places[at]!));
    return scripts;
  }
}

/** A cache that is damaged or full costs only time. */
function ignoringFailure<T>(useCache: () => T): T | undefined {
  try {
    return useCache();
  } catch {
    return undefined;
  }
}
