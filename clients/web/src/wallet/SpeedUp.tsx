import type { Unsigned } from "@ferrybridge/client";
import { useState } from "preact/hooks";
import { explain } from "../model/errors.ts";
import { coins } from "../model/format.ts";
import { useSite } from "../site.ts";
import { useLive, useTask } from "../ui/hooks.ts";
import { Button, Outcome } from "../ui/parts.tsx";
import type { Account } from "./account.ts";
import { SignElsewhere } from "./SignElsewhere.tsx";

interface Props {
  account: Account;
  txid: string;
  /** The payee's address. Without one, the payment is a deposit. */
  to?: string;
}

/** Gives a payment up, or returns the cancellation that an outside wallet must sign. */
export async function giveUp({ wallet, refresh }: Account, txid: string, feeMax: number) {
  try {
    if (wallet.keys.canSign) return void (await wallet.giveUp({ txid }, { feeMax }));
    const unsigned = await wallet.giveUpPsbt({ txid }, { feeMax });
    return unsigned ? { unsigned, to: unsigned.to } : undefined;
  } finally {
    refresh();
  }
}

/** The panel for an outside wallet's signature while one is awaited, and what opens that panel. */
export function useHandover({ wallet, refresh }: Account) {
  const [handover, setHandover] = useState<{ unsigned: Unsigned; to: string }>();
  const close = () => (setHandover(undefined), refresh());
  const panel = handover && (
    <SignElsewhere wallet={wallet} {...handover} onSent={close} onCancel={close} />
  );
  return [panel, setHandover] as const;
}

/** Replaces or cancels a payment whose fee is too low, for the fee that is shown beside the button. */
export function SpeedUp({ account, txid, to }: Props) {
  const [{ wallet, refresh }, task, { pollMs, parameters }] = [account, useTask(), useSite()];
  const [signing, handOver] = useHandover(account);
  const [givingUpFee, setGivingUpFee] = useState<number | null>(null);
  const quote = async (amountMin?: number) => ({
    amountMin,
    feeMax: await wallet.speedUpFee(txid, { amountMin }),
  });
  const { value: raising, error } = useLive(
    () => quote().catch(() => quote(to ? 1 : parameters.settings.deposit_min)),
    4 * pollMs,
  );
  const speedUp = async () => {
    const payee = to ?? account.address.value ?? "your deposit address";
    if (wallet.keys.canSign) await wallet.speedUp(txid, raising);
    else handOver({ unsigned: await wallet.speedUpPsbt(txid, raising), to: payee });
    refresh();
  };
  const confirmGivingUp = async (feeMax: number) => {
    setGivingUpFee(null);
    handOver(await giveUp(account, txid, feeMax));
  };
  if (signing) return signing;
  if (givingUpFee !== null) {
    return (
      <>
        <div class="row">
          <Button onClick={() => task.run(() => confirmGivingUp(givingUpFee))}>
            Confirm giving it up
          </Button>
          <Button onClick={() => setGivingUpFee(null)}>Back</Button>
        </div>
        <p class="hint">That sends its coins back to you, for a fee of {coins(givingUpFee)}.</p>
      </>
    );
  }
  if (!error && !raising) return null;
  return (
    <>
      <div class="row">
        {!error && (
          <Button isPrimary isBusy={task.isBusy} onClick={() => task.run(speedUp)}>
            Speed it up
          </Button>
        )}
        <Button
          isOff={task.isBusy}
          onClick={() => task.run(() => wallet.giveUpFee({ txid }).then(setGivingUpFee))}
        >
          Give it up
        </Button>
      </div>
      <p class="hint">
        {error ? explain(error) : `The network's fee is then ${coins(raising!.feeMax)} in all.`}
      </p>
      {!error && raising!.amountMin !== undefined && (
        <p class="hint">
          You have no other coins, so the rise comes out of {to ? "what they get" : "the deposit"}.
        </p>
      )}
      <Outcome task={task} />
    </>
  );
}

/** Raises the fee of the cancellation of the payment `txid`. */
export function SpeedUpCancellation({ account, txid }: Props) {
  const [task, [signing, handOver]] = [useTask(), useHandover(account)];
  const { value: fee, error } = useLive(
    () => account.wallet.giveUpFee({ txid }),
    4 * useSite().pollMs,
  );
  if (signing) return signing;
  if (error) return <p class="hint">{explain(error)}</p>;
  if (!fee) return null;
  const speedUp = async () => handOver(await giveUp(account, txid, fee));
  return (
    <>
      <div class="row">
        <Button isPrimary isBusy={task.isBusy} onClick={() => task.run(speedUp)}>
          Speed up the cancellation
        </Button>
      </div>
      <p class="hint">
        Its cancellation offers less than the next block takes. The fee is then {coins(fee)} in all.
      </p>
      <Outcome task={task} />
    </>
  );
}
