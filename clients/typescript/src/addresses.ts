// A wallet's own Keelchain addresses: which hold coins, and which to give out next.

import { hex } from "@scure/base";
import { FerryError } from "./errors.ts";
import type { Keelchain, Unspent } from "./keelchain/client.ts";
import { ADDRESSES_A_CHAIN, FIRST, type Keychain, type Place } from "./keelchain/keychain.ts";
import { addressOf } from "./keelchain/scripts.ts";
import type { Keys } from "./keys.ts";
import type { KnownInvoices } from "./known-invoices.ts";
import { Kept, type Storage } from "./storage.ts";
import { inTurn } from "./turns.ts";
import type { Hex, Network } from "./types.ts";

/** A look at all addresses sends 80 kB, so for this long after one, looks cover only those in use. */
const WHOLE_LOOK_EVERY_MS = 60_000;
/** And this many more, which another copy of the wallet would use next. */
const LOOKAHEAD = 20;
/** On each chain, how many addresses before and after the cursor a stream follows. */
const FOLLOWED = [
  { before: 8, after: 2 },
  { before: 2, after: 2 },
];

interface Progress {
  /** How far the wallet has come along each chain. Past a chain's end it goes round again. */
  cursors: number[];
  /** The index of the receiving address that is on show, until it is paid. */
  shown?: number;
}

type Look = "scan" | "unconfirmed";

export class Addresses {
  readonly #keychain: Keychain;
  readonly #keelchain: Keelchain;
  readonly #progress: Kept<Progress>;
  readonly #cache: Kept<Hex[]>;
  readonly #turnName: string;
  readonly #wholeLookMs = new Map<Look, number>();

  constructor(
    bridge: { keelchain: Keelchain; storage: Storage; network: Network },
    keys: Keys,
    private readonly invoices: KnownInvoices,
  ) {
    const { storage, network } = bridge;
    [this.#keychain, this.#keelchain] = [keys.keychain, bridge.keelchain];
    this.#turnName = `${network.id}/addresses/${keys.refundKey}`;
    this.#progress = new Kept(storage, this.#turnName, { cursors: [0, 0] });
    this.#cache = new Kept(storage, `keychain/${keys.refundKey}/${keys.keychain.chainCount}`, []);
  }

  /** A receiving address that this storage has not given out before. After 500 it begins again. */
  next(): Promise<string> {
    return inTurn(this.#turnName, async () => this.#addressAt(await this.#take()));
  }

  /** The address to put on show. It stays the same until it is paid, or until `isNew` asks for another. */
  current({ isNew = false } = {}): Promise<string> {
    return inTurn(this.#turnName, async () => {
      const { shown } = this.#progress.get();
      if (shown !== undefined && !isNew) return this.#addressAt({ chain: 0, index: shown });
      const place = await this.#take();
      this.#progress.set({ ...this.#progress.get(), shown: place.index });
      return this.#addressAt(place);
    });
  }

  /** The wallet's mined outputs, at any of its addresses. */
  async scan(): Promise<{ height: number; unspents: Unspent[] }> {
    const found = await this.#look("scan", (scripts) => this.#keelchain.scan(scripts));
    this.#note(found.unspents);
    return found;
  }

  /** Its outputs that wait in the mempool. */
  async unconfirmed(): Promise<Unspent[]> {
    const found = await this.#look("unconfirmed", (all) => this.#keelchain.unconfirmed(all));
    this.#note(found);
    return found;
  }

  /** Derives all the addresses, as each look does first. */
  load(): Promise<Hex[]> {
    return this.#keychain.load(this.#cache);
  }

  /** Whether a script is one of them. It needs {@link load} to have ended. */
  has(script: Hex | Uint8Array): boolean {
    return !!this.#keychain.placeOf(typeof script === "string" ? script : hex.encode(script));
  }

  /** Where a new payment's change goes, given all the wallet's outputs. Nothing is used up yet. */
  nextChange(unspents: Unspent[]): Uint8Array {
    // A descriptor that names no chain for change gets it at receiving addresses: its signer may know no others.
    const chain = this.#keychain.chainCount - 1;
    const place = chain < 0 ? FIRST : (this.#free(chain, unspents) ?? this.#onwards(chain)[0]!);
    return hex.decode(this.#keychain.entryAt(place).script);
  }

  /** Uses up the address at which a signed payment has its change. */
  passChange(script: Uint8Array): void {
    const place = this.#keychain.placeOf(hex.encode(script));
    if (place && place !== FIRST) this.#pass(place);
  }

  /** The 16 scripts at most that are the likeliest to be paid or spent next, for a stream to follow. */
  followed(): Hex[] {
    const { cursors, shown = 0 } = this.#progress.get();
    const near = FOLLOWED.slice(0, this.#keychain.chainCount).flatMap(({ before, after }, chain) =>
      Array.from({ length: before + after }, (_, step) => cursors[chain]! - before + step)
        .filter((count) => count >= 0)
        .map((count) => ({ chain, index: count % ADDRESSES_A_CHAIN })),
    );
    const places = [FIRST, { chain: 0, index: shown }, ...near];
    return [...new Set(places.map((place) => this.#keychain.entryAt(place).script))];
  }

  /** Whether those include every receiving address that was given out. If not, look at each block. */
  get areAllFollowed(): boolean {
    return this.#progress.get().cursors[0]! <= FOLLOWED[0]!.before + 1;
  }

  /** It looks at Keelchain first, since another copy of the wallet may have come further. */
  async #take(): Promise<Place> {
    if (this.#keychain.chainCount === 0) return FIRST;
    // Anyone can flood a script's mempool past what a relay passes on.
    const waiting = await this.unconfirmed().catch(() => []);
    const place = this.#free(0, [...waiting, ...(await this.scan()).unspents]);
    if (!place) {
      throw new FerryError(
        "every receiving address holds coins, or belongs to an invoice that has not expired. " +
          "Use another account, or the wallet service; an invoice for Quay only needs none",
      );
    }
    this.#pass(place);
    return place;
  }

  async #look<T>(kind: Look, ask: (scripts: Uint8Array[]) => Promise<T>): Promise<T> {
    const [all, { cursors }, nowMs] = [await this.load(), this.#progress.get(), performance.now()];
    const isWhole = nowMs - (this.#wholeLookMs.get(kind) ?? -Infinity) >= WHOLE_LOOK_EVERY_MS;
    const isNear = (at: number) =>
      at % ADDRESSES_A_CHAIN < cursors[Math.floor(at / ADDRESSES_A_CHAIN)]! + LOOKAHEAD;
    const found = await ask(all.filter((_, at) => isWhole || isNear(at)).map(hex.decode));
    if (isWhole) this.#wholeLookMs.set(kind, nowMs);
    return found;
  }

  /** Once a coin is spent, Keelchain no longer shows that its address was used. */
  #note(unspents: Unspent[]): void {
    const before = this.#progress.get();
    const after = { ...before, cursors: [...before.cursors] };
    for (const { script } of unspents) {
      const { chain, index } = this.#keychain.placeOf(script) ?? FIRST;
      if (chain === 0 && index === 0) continue;
      after.cursors[chain] = Math.max(after.cursors[chain]!, index + 1);
      if (chain === 0 && index === after.shown) delete after.shown;
    }
    if (JSON.stringify(after) !== JSON.stringify(before)) this.#progress.set(after);
    this.invoices.noteReceived(unspents);
  }

  /** Moves a cursor past an address. An old invoice that had that address no longer does. */
  #pass(place: Place): void {
    const [progress, { chain, index }] = [this.#progress.get(), place];
    const cursor = progress.cursors[chain]!;
    const next =
      cursor < ADDRESSES_A_CHAIN ? Math.max(cursor, index + 1) : ADDRESSES_A_CHAIN + index + 1;
    this.#progress.set({ ...progress, cursors: progress.cursors.with(chain, next) });
    this.invoices.release(this.#keychain.entryAt(place).script);
  }

  /** The next address of a chain that holds no coin, is not on show, and that no invoice still names. */
  #free(chain: number, unspents: Unspent[]): Place | undefined {
    const scripts = [...unspents.map(({ script }) => script), ...this.invoices.awaited()];
    const places = scripts.flatMap((script) => this.#keychain.placeOf(script) ?? []);
    places.push({ chain: 0, index: this.#progress.get().shown ?? 0 });
    const inUse = new Set(places.filter((at) => at.chain === chain).map(({ index }) => index));
    return this.#onwards(chain).find(({ index }) => !inUse.has(index));
  }

  /** Once round a chain, from its cursor. */
  #onwards(chain: number): Place[] {
    const from = this.#progress.get().cursors[chain]!;
    const placeAt = (_: unknown, step: number) => ({
      chain,
      index: (from + step) % ADDRESSES_A_CHAIN,
    });
    return Array.from({ length: ADDRESSES_A_CHAIN }, placeAt).filter(
      (at) => at.chain + at.index > 0,
    );
  }

  #addressAt(place: Place): string {
    return addressOf(hex.decode(this.#keychain.entryAt(place).script));
  }
}
