import type { Unsigned } from "@ferrybridge/client";
import { useState } from "preact/hooks";
import { explain } from "../model/errors.ts";
import { coins } from "../model/format.ts";
import { useSite } from "../site.ts";
import { useLive, useTask } from "../ui/hooks.ts";
import { Button, Outcome } from "../ui/parts.tsx";
import type { Account } from "./account.ts";
import { SignElsewhere } from "./SignElsewhere.tsx";

/** Replaces a deposit whose fee is too low, for the fee that is shown beside the button. */
export function SpeedUp({ account, outpoint }: { account: Account; outpoint: string }) {
  const [{ wallet, refresh }, task, { pollMs }] = [account, useTask(), useSite()];
  const [unsigned, setUnsigned] = useState<Unsigned | null>(null);
  const txid = outpoint.split(":")[0]!;
  const { value: feeMax, error } = useLive(() => wallet.speedUpFee(txid), 4 * pollMs);
  const speedUp = async () => {
    if (wallet.keys.canSign) await wallet.speedUp(txid, { feeMax });
    else setUnsigned(await wallet.speedUpPsbt(txid, { feeMax }));
    refresh();
  };
  if (unsigned) {
    const [close, to] = [() => setUnsigned(null), account.address.value ?? "your deposit address"];
    return <SignElsewhere {...{ wallet, unsigned, to }} onSent={close} onCancel={close} />;
  }
  if (error) return <p class="hint">{explain(error)}</p>;
  if (feeMax === undefined) return null;
  return (
    <>
      <div class="row">
        <Button isPrimary isBusy={task.isBusy} onClick={() => task.run(speedUp)}>
          Speed it up
        </Button>
      </div>
      <p class="hint">The network's fee is then {coins(feeMax)} in all.</p>
      <Outcome task={task} />
    </>
  );
}
