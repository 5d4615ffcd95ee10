import { type DepositQuote, isFeeLarge, sweepFeeMax, uriOf } from "@ferrybridge/client";
import { useId, useMemo, useState } from "preact/hooks";
import { explain, toBeShown } from "../model/errors.ts";
import { about, coins, wait } from "../model/format.ts";
import { useSite } from "../site.ts";
import type { Input } from "../ui/Form.tsx";
import { type Live, useLive } from "../ui/hooks.ts";
import { Icon } from "../ui/Icon.tsx";
import { Copyable, Loading, Notice } from "../ui/parts.tsx";
import { QrCode } from "../ui/QrCode.tsx";
import { type Account, AddressKeeper } from "./account.ts";
import { type Direction, QUAY_BEHIND } from "./direction.ts";
import { payOnKeelchain, type Proposal } from "./Review.tsx";
import { TrialRefund } from "./Trial.tsx";

export function useDepositing(account: Account, amount: Input<number>): Direction {
  const { bridge, parameters, blockMs, pollMs } = useSite();
  const { params } = parameters.settings;
  const { wallet, isQuayDown } = account;
  const [isFast, choose] = useState(false);
  // Fast deposits have an address of their own. No lender can advance one while Quay is down.
  const paysFast = isFast && !isQuayDown;
  const fastKeeper = useMemo(() => new AddressKeeper(bridge, wallet, { fast: true }), [wallet]);
  const fastAddress = useLive(async () => (paysFast ? fastKeeper.renew() : undefined), 6 * pollMs, [
    wallet,
    paysFast,
    account.address.value,
  ]);
  const addressToPay = () => (paysFast ? fastKeeper.renew() : account.addressToPay());
  const arrival = (quote: DepositQuote) => arrivalOf(quote, isFast, parameters.network.fee);

  const preview: Direction["preview"] = async (units) => {
    const quote = await bridge.quoteDeposit(units);
    const { gets, warning, blocks } = arrival(quote);
    const fees = `After about ${coins(units - gets)} in fees.`;
    return { gets, warning, wait: about(blocks, blockMs), fees };
  };
  const propose = async (units: number): Promise<Proposal> => {
    account.trial.demand();
    const feeMax = await wallet.paymentFee(await addressToPay(), units);
    const quote = isQuayDown ? null : await bridge.quoteDeposit(units);
    const rows: Proposal["rows"] = [
      ["You pay", coins(units)],
      ["Network fee, on top", `about ${coins(feeMax)}`],
    ];
    if (quote) {
      const { gets, warning, isAdvanced, blocks } = arrival(quote);
      rows.push(["Bridging fee", `about ${coins(quote.fee)}`]);
      rows.push(["If fees rise, at most", coins(quote.fee_max)]);
      if (isFast) rows.push(["Fast fee", `at most ${coins(quote.advance_fee)}`]);
      rows.push(["You get on Quay", `about ${coins(gets)}`]);
      if (isAdvanced && !warning) {
        const name = quote.fast_blocks === null ? "Wait, at best" : "Expected wait";
        rows.push([name, wait(blocks, blockMs)]);
      }
      rows.push([
        isAdvanced ? "With no lender" : "Expected wait",
        warning ? "unknown" : wait(quote.expected_blocks, blockMs),
      ]);
      if (warning) rows.push(["Warning", warning]);
    } else {
      rows.push(["It arrives", "only if Quay comes back in time"]);
      rows.push(["You get on Quay", `at least ${coins(units - sweepFeeMax(units, {}))}`]);
    }
    rows.push(["Else refundable after", wait(params.refund_blocks, blockMs)]);
    if (quote && isFeeLarge(quote)) rows.push(["High fee", <AcceptFee quote={quote} />]);
    const carryOut = async () =>
      payOnKeelchain(
        wallet,
        { to: await addressToPay(), units, feeMax },
        `Your deposit of ${coins(units)} was sent.`,
      );
    return { rows, carryOut };
  };
  return {
    noun: "deposit",
    from: "Keelchain",
    to: "Quay",
    usualWait: about(isFast ? 1 : params.burial_blocks + 1, blockMs),
    terms: [isQuayDown, isFast].join(),
    // Any taproot address costs the same to pay.
    max: () => wallet.paymentMax(account.address.value ?? account.keys.address).catch(toBeShown),
    preview,
    propose,
    options: <Speed isFast={isFast} choose={choose} />,
    footer: account.trial.isDue ? (
      <TrialRefund wallet={wallet} trial={account.trial} />
    ) : (
      <FromOutside
        account={account}
        units={amount.value}
        to={paysFast ? fastAddress : account.address}
      />
    ),
  };
}

/** No lender advances a deposit that earns it less than Quay's fee. */
export function arrivalOf(quote: DepositQuote, isFast: boolean, quayFee: number) {
  const [warning, isAdvanced] = [warningIn(quote), isFast && quote.advance_fee >= quayFee];
  const gets = quote.minted - (isFast ? quote.advance_fee : 0);
  const blocks = isAdvanced && !warning ? (quote.fast_blocks ?? 1) : quote.expected_blocks;
  return { gets, warning, isAdvanced, blocks };
}

/** The review's form can't be sent until this is ticked. */
function AcceptFee({ quote: { amount, fee } }: { quote: DepositQuote }) {
  return (
    <label class="tick">
      <input type="checkbox" required />
      <span>
        I accept losing about {Math.round((fee * 100) / amount)}% of this deposit to fees.
      </span>
    </label>
  );
}

function warningIn(quote: DepositQuote): string | null {
  if (!quote.following_keelchain) return QUAY_BEHIND;
  return quote.operators_signing !== false
    ? null
    : "Deposits have lately been slow to cross. If this one times out, you will have to refund it.";
}

function Speed({ isFast, choose }: { isFast: boolean; choose: (isFast: boolean) => void }) {
  const { parameters, blockMs } = useSite();
  const { advance_millionths, params } = parameters.settings;
  const group = useId();
  const option = (fast: boolean, name: string, blocks: number, cost: string) => (
    <label>
      <input type="radio" name={group} checked={fast === isFast} onChange={() => choose(fast)} />
      <strong>{name}</strong>
      <span>{about(blocks, blockMs)}</span>
      <span class="hint">{cost}</span>
    </label>
  );
  const percent = (advance_millionths * params.burial_blocks) / 10_000;
  return (
    <div class="speeds" role="radiogroup" aria-label="Speed">
      {option(false, "Standard", params.burial_blocks + 1, "No extra fee")}
      {option(true, "Fast", 1, `Up to ${percent}%`)}
      {isFast && (
        <p class="hint">
          A lender pays you early, and large deposits later than small ones. If none does, you get
          the standard wait and price.
        </p>
      )}
    </div>
  );
}

/** It opens by itself when this wallet can't pay. */
function FromOutside(props: {
  account: Account;
  units: number | null;
  to: Live<string | undefined>;
}) {
  const { account, units } = props;
  const { deposit_min } = useSite().parameters.settings;
  const { value: address, error } = props.to;
  const isShort = (units ?? 0) > (account.keelchain.value?.balance ?? Infinity);
  const uri = uriOf({ address: address ?? "", amount: units ?? undefined });
  return (
    <details class="outside" open={isShort}>
      <summary>
        <Icon name="qr" />
        <span>Pay from another wallet</span>
        <Icon name="chevron" />
      </summary>
      {address === undefined ? (
        error ? (
          <Notice tone="attention" title="No deposit address yet.">
            {explain(error)} This page keeps trying.
          </Notice>
        ) : (
          <Loading>Working out your deposit address…</Loading>
        )
      ) : (
        <div class="deposit-address">
          <QrCode text={uri} label="The deposit address and amount as a QR code" />
          <div class="stack">
            <Copyable label="Deposit address" text={address} />
            <p class="hint">
              Pay it {units === null ? `${coins(deposit_min)} or more` : coins(units)}, as often as
              you like. Moving each payment into the vault costs at most 10% of it, and it waits
              while fees are higher. <a href={uri}>Open in a wallet app</a>
            </p>
          </div>
        </div>
      )}
    </details>
  );
}
