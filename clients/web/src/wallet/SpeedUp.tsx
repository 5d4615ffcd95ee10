import type { Unsigned } from "@ferrybridge/client";
import { useState } from "preact/hooks";
import { explain } from "../model/errors.ts";
import { coins } from "../model/format.ts";
import { useSite } from "../site.ts";
import { useLive, useTask } from "../ui/hooks.ts";
import { Button, Outcome } from "../ui/parts.tsx";
import type { Account } from "./account.ts";
import { SignElsewhere } from "./SignElsewhere.tsx";

/** Replaces or cancels a deposit whose fee is too low, for the fee that is shown beside the button. */
export function SpeedUp({ account, outpoint }: { account: Account; outpoint: string }) {
  const [{ wallet, refresh }, task, { pollMs, parameters }] = [account, useTask(), useSite()];
  const [handover, setHandover] = useState<{ unsigned: Unsigned; to: string } | null>(null);
  const [givingUpFee, setGivingUpFee] = useState<number | null>(null);
  const txid = outpoint.split(":")[0]!;
  const quote = async (amountMin?: number) => ({
    amountMin,
    feeMax: await wallet.speedUpFee(txid, { amountMin }),
  });
  const { value: raising, error } = useLive(
    () => quote().catch(() => quote(parameters.settings.deposit_min)),
    4 * pollMs,
  );
  const speedUp = async () => {
    const to = account.address.value ?? "your deposit address";
    if (wallet.keys.canSign) await wallet.speedUp(txid, raising);
    else setHandover({ unsigned: await wallet.speedUpPsbt(txid, raising), to });
    refresh();
  };
  const giveUp = async (feeMax: number) => {
    setGivingUpFee(null);
    if (wallet.keys.canSign) await wallet.giveUp({ txid }, { feeMax });
    else {
      const unsigned = await wallet.giveUpPsbt({ txid }, { feeMax });
      setHandover(unsigned && { unsigned, to: wallet.keys.address });
    }
    refresh();
  };
  if (handover) {
    const close = () => setHandover(null);
    return <SignElsewhere wallet={wallet} {...handover} onSent={close} onCancel={close} />;
  }
  if (givingUpFee !== null) {
    return (
      <>
        <div class="row">
          <Button onClick={() => task.run(() => giveUp(givingUpFee))}>Confirm giving it up</Button>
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
        <p class="hint">You have no other coins, so the rise comes out of the deposit.</p>
      )}
      <Outcome task={task} />
    </>
  );
}
