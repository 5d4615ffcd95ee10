// Refusing payees at which coins are known to be lost, as in crates/roles/wallet/src/payees.rs.

import { hex } from "@scure/base";
import { formatCoins } from "./amounts.ts";
import { FerryError } from "./errors.ts";
import { type BridgeScript, bridgeScripts } from "./keelchain/bridge-scripts.ts";
import { announcementScript, scriptOf } from "./keelchain/scripts.ts";
import { id32 } from "./quay/codec.ts";
import { row } from "./quay/rows.ts";
import type { Reader } from "./reader.ts";
import type { Hex, Public } from "./types.ts";

/** A payment on Keelchain needs no Quay, so it waits only this long for one. */
const QUAY_PATIENCE_MS = 3_000;
/** The most lots in one Sweep, which bounds a deposit. */
const LOTS_MAX = 1_024;

/** In the order of Quay's encoding. */
const NAMES: Record<BridgeScript, string> = {
  vault: "the bridge's vault",
  baton: "the bridge's batons",
  receipt: "a bridge operator's receipts",
  stake: "the bridge's stake outputs",
  connector: "a connector of the bridge",
  announcement: "the bridge's roster announcements",
};

/** The coins would be lost, or would have to be refunded. Nothing was signed. */
export class BadPayeeError extends FerryError {
  override name = "BadPayeeError";
}

/** What Quay knows of a script. */
export interface Destination {
  bridgeScript: BridgeScript | null;
  isDepositAddress: boolean;
}

export const bridgeScriptRow = (key: Hex) =>
  row(101, [id32(key)], (from) =>
    from.variant(...Object.keys(NAMES).map((kind) => () => kind as BridgeScript)),
  );

/** Present while a deposit address with this key is open. */
export const addressKeyRow = (key: Hex) => row(31, [id32(key)], () => true);

export function checkDestination(
  { bridgeScript, isDepositAddress }: Destination,
  amount: number,
  { deposit_min, params }: Public["settings"],
): void {
  if (bridgeScript)
    throw new BadPayeeError(
      `that pays ${NAMES[bridgeScript]}, where the coins would be lost: it is no deposit address`,
    );
  const most = params.lot_max * LOTS_MAX;
  if (isDepositAddress && (amount < deposit_min || amount > most))
    throw new BadPayeeError(
      "that pays a deposit address, which is credited only for " +
        `${formatCoins(deposit_min)} to ${formatCoins(most)} coins`,
    );
}

/**
 * Throws if an output of `amount` to `address` is known to be lost. If Quay doesn't answer, it knows
 * only the scripts that follow from the rosters that this client has.
 */
export async function checkPayee(bridge: Reader, address: string, amount: number): Promise<void> {
  const script = hex.encode(scriptOf(address));
  if (!/^5120[0-9a-f]{64}$/.test(script)) return;
  let timer: ReturnType<typeof setTimeout> | undefined;
  const patience = new Promise<null>((done) => (timer = setTimeout(done, QUAY_PATIENCE_MS, null)));
  const asking = provenDestination(bridge, script.slice(4)).catch(() => null);
  const proven = await Promise.race([asking, patience]).finally(() => clearTimeout(timer));
  const destination = proven ?? { bridgeScript: knownAs(bridge, script), isDepositAddress: false };
  checkDestination(destination, amount, bridge.published.settings);
}

async function provenDestination({ quay }: Reader, key: Hex): Promise<Destination> {
  const [own, open] = [bridgeScriptRow(key), addressKeyRow(key)];
  const proven = await quay.read([own, open]);
  return { bridgeScript: proven.get(own), isDepositAddress: proven.get(open) !== null };
}

function knownAs({ rosters, params }: Reader, script: Hex): BridgeScript | null {
  if (hex.encode(announcementScript(rosters.announcements[0]!)) === script) return "announcement";
  for (const [id] of rosters.numbered) {
    const kind = bridgeScripts(rosters.withId(id), params).get(script);
    if (kind) return kind;
  }
  return null;
}
