// Pays out a CSV of withdrawals. Run it again after any failure: no row is ever paid twice.
//
//   node dist/examples/pay-csv.js payouts.csv --max-fee 0.001
//
// A request lands once at most, however often it is sent. So each row's signed request goes into a
// journal before it is sent, and later runs send that one. A row gets a new nonce only when its old
// one is proven to have been refused, and a new expiry only while none of its requests has landed.
// The journal is the account's, so an id is paid once, whichever file it is in.

import { existsSync, readdirSync, readFileSync, realpathSync } from "node:fs";
import { isDeepStrictEqual, parseArgs } from "node:util";
import {
  Bridge,
  type Confirmed,
  decryptWords,
  Keys,
  MayHaveLandedError,
  parseCoins,
  RefusedError,
  requestId,
  type SignedRequest,
  type Withdrawing,
} from "../src/index.ts";
import { Journal } from "./journal.ts";
import { nameOf, readRows, type Row } from "./rows.ts";

const USAGE = "usage: FERRY_NETWORK=FILE FERRY_WALLET=FILE pay-csv.js FILE.csv --max-fee COINS";

type Attempt = Withdrawing & { network: string; request: SignedRequest };
type Ending = { withdrawal: number } | { refused: string };

class Payer {
  readonly #wallet;

  constructor(
    private readonly bridge: Bridge,
    keys: Keys,
    private readonly journal: Journal,
  ) {
    this.#wallet = bridge.wallet(keys);
  }

  /** The id of the row's withdrawal, whichever run made it. */
  async pay(row: Row): Promise<number> {
    const attempts = this.#attempts(row);
    const last = attempts.at(-1);
    const earlier = last && this.journal.read<Ending>(`${row.id}.${last.request.nonce}.ending`);
    if (earlier && "withdrawal" in earlier) return earlier.withdrawal;

    // A new cap or expiry keeps the old nonce, so that only one of the row's requests can land.
    const nonce = earlier ? undefined : last?.request.nonce;
    const rivals = attempts.filter(({ request }) => request.nonce === nonce);
    if (await this.#needsSigning(row, rivals)) {
      const expiry = Math.max(this.bridge.quay.usualExpiry(), last?.request.expiry_s ?? 0);
      const request = this.#wallet.signWithdrawal(row, nonce, expiry);
      const attempt = { ...row, network: this.bridge.network.id, request };
      this.journal.writeOnce(`${row.id}.${attempts.length}.request`, attempt);
    }
    const requests = this.#attempts(row).map((attempt) => attempt.request);
    const name = `${row.id}.${requests.at(-1)!.nonce}.ending`;
    const ending = this.journal.writeOnce(name, await this.#send(requests));
    if ("refused" in ending) throw new Error(`${ending.refused}; run again to retry`);
    return ending.withdrawal;
  }

  /** Whether none of these has landed, and the newest has expired or has another cap. */
  async #needsSigning(row: Row, rivals: Attempt[]): Promise<boolean> {
    const fates = await Promise.all(rivals.map((it) => this.bridge.quay.fate(it.request)));
    if (fates.includes("nonceSpent") || fates.includes("forgotten")) return false;
    return fates.at(-1) !== "open" || rivals.at(-1)!.feeMax !== row.feeMax;
  }

  #attempts(row: Row): Attempt[] {
    const attempts: Attempt[] = [];
    for (let it; (it = this.journal.read<Attempt>(`${row.id}.${attempts.length}.request`));) {
      if (it.address !== row.address || it.amount !== row.amount) {
        throw new Error("its address or amount has changed since it was signed");
      }
      if (
        it.network !== this.bridge.network.id ||
        it.request.account !== this.#wallet.keys.accountKey
      ) {
        throw new Error("it was signed for another network or by another wallet");
      }
      attempts.push(it);
    }
    return attempts;
  }

  /** Sends the newest request, and finds out what came of its nonce. */
  async #send(requests: SignedRequest[]): Promise<Ending> {
    const [{ quay }, newest] = [this.bridge, requests.at(-1)!];
    try {
      return endingOf(await quay.submit(newest));
    } catch (error) {
      if (error instanceof RefusedError) return endingOf(error);
      if (!(error instanceof MayHaveLandedError)) {
        throw new Error(`${(error as Error).message}; run again to retry`);
      }
    }
    for (const request of requests.filter(({ nonce }) => nonce === newest.nonce)) {
      const outcome = await quay.outcome(requestId(request));
      if (outcome) return endingOf(outcome);
    }
    throw new Error(
      "it may or may not have been paid, as no node still has its outcome. It won't be sent " +
        "again: see whether its address was paid, since a list of withdrawals can lack it",
    );
  }
}

function endingOf(outcome: Confirmed | RefusedError): Ending {
  // An accepted withdrawal always has a number.
  return outcome instanceof RefusedError
    ? { refused: outcome.message }
    : { withdrawal: outcome.number! };
}

/** A large row is paid in parts, with consecutive ids, and each part can end in its own way. */
async function standingOf(bridge: Bridge, { amount }: Row, first: number): Promise<string> {
  const last = first + Math.ceil(amount / bridge.published.settings.batch_max) - 1;
  const idsByState = new Map<string, number[]>();
  for (let id = first; id <= last; id++) {
    const state = (await bridge.withdrawal(id))?.state ?? "ended long ago";
    idsByState.set(state, [...(idsByState.get(state) ?? []), id]);
  }
  const states = [...idsByState].map(([state, ids]) =>
    idsByState.size === 1 ? state : `partly ${state} (${ids.join(" ")})`,
  );
  const name = first === last ? `withdrawal ${first}` : `withdrawals ${first} to ${last}`;
  return [name, ...states].join(", ");
}

/** As `ferry wallet` does, it reads a passphrase from the file that FERRY_PASSPHRASE_FILE names. */
async function wordsIn(wallet: string): Promise<string> {
  const { mnemonic, encrypted_mnemonic } = JSON.parse(readFileSync(wallet, "utf8"));
  const file = process.env.FERRY_PASSPHRASE_FILE;
  if (mnemonic) return mnemonic;
  if (!file) throw new Error("the wallet is encrypted: set FERRY_PASSPHRASE_FILE");
  return decryptWords(encrypted_mnemonic, readFileSync(file, "utf8").split(/\r?\n/)[0]!);
}

/** The first release kept a journal beside each file. Its notes are copied to the account's. */
function adopt(folder: string, journal: Journal): void {
  if (!existsSync(folder)) return;
  const old = new Journal(folder);
  for (const name of readdirSync(folder).filter((it) => !it.endsWith(".draft"))) {
    const [id = "", ...rest] = name.split(".");
    const note = old.read(name);
    if (!isDeepStrictEqual(journal.writeOnce([nameOf(id), ...rest].join("."), note), note))
      throw new Error(`${id}: ${folder} and the account's journal have different payouts for it`);
  }
}

async function main(): Promise<void> {
  const options = { "max-fee": { type: "string" } } as const;
  const { values, positionals } = parseArgs({ options, allowPositionals: true });
  const [[path], maxFee] = [positionals, values["max-fee"]];
  const { FERRY_NETWORK, FERRY_WALLET } = process.env;
  if (!path || !maxFee || !FERRY_NETWORK || !FERRY_WALLET) throw new Error(USAGE);

  const rows = readRows(path, parseCoins(maxFee));
  const bridge = new Bridge(JSON.parse(readFileSync(FERRY_NETWORK, "utf8")));
  const keys = Keys.fromMnemonic(await wordsIn(FERRY_WALLET));
  const journal = new Journal(
    `${realpathSync(FERRY_WALLET)}.payouts/${bridge.network.id}-${keys.accountKey}`,
  );
  adopt(`${path}.journal`, journal);
  const payer = new Payer(bridge, keys, journal);
  const known = rows.filter((row) => journal.read(`${nameOf(row.id)}.0.request`)).length;
  if (known > 0) console.log(`${known} of these ids were seen before, and none is paid twice.`);
  await bridge.quay.refresh();
  for (const row of rows) {
    try {
      const first = await payer.pay({ ...row, id: nameOf(row.id) });
      console.log(`${row.id}: ${await standingOf(bridge, row, first)}`);
    } catch (error) {
      fail(`${row.id}: ${(error as Error).message}`);
    }
  }
}

function fail(message: string): void {
  console.error(message);
  process.exitCode = 1;
}

await main().catch((error) => fail(error.message));
