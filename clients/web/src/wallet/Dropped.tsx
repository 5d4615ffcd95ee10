import type { SentPayment, Unsigned } from "@ferrybridge/client";
import { useState } from "preact/hooks";
import { coins, shorten } from "../model/format.ts";
import { useTask } from "../ui/hooks.ts";
import { Button, Notice, Outcome } from "../ui/parts.tsx";
import type { Account } from "./account.ts";
import { SignElsewhere } from "./SignElsewhere.tsx";

/** A payment that Keelchain doesn't have, and that a node which kept it could still have mined. */
export function Dropped({ account, payment }: { account: Account; payment: SentPayment }) {
  const [{ wallet, refresh }, task] = [account, useTask()];
  const [feeMax, setFeeMax] = useState<number | null>(null);
  const [unsigned, setUnsigned] = useState<Unsigned | null>(null);
  const act = (work: () => Promise<unknown>) => () =>
    task.run(async () => void (await work().finally(refresh)));
  const cancel = (feeMax: number) => async () => {
    setFeeMax(null);
    if (wallet.keys.canSign) await wallet.giveUp(payment, { feeMax });
    else setUnsigned(await wallet.giveUpPsbt(payment, { feeMax }));
  };
  if (unsigned) {
    const close = act(async () => setUnsigned(null));
    const to = wallet.keys.address;
    return <SignElsewhere {...{ wallet, unsigned, to }} onSent={close} onCancel={close} />;
  }
  const title = payment.isGivenUp
    ? `Your payment of ${coins(payment.amount)} was not made, but is not cancelled.`
    : `Keelchain has dropped your payment of ${coins(payment.amount)}.`;
  return (
    <>
      <Notice tone="attention" title={title}>
        It is {shorten(payment.txid)}. A node that kept it can still have it mined, until you spend
        its coins.{" "}
        {feeMax === null ? (
          <>
            {!payment.isGivenUp && (
              <Button isBusy={task.isBusy} onClick={act(() => wallet.sendAgain(payment))}>
                Send it again
              </Button>
            )}{" "}
            <Button
              isOff={task.isBusy}
              onClick={act(() => wallet.giveUpFee(payment).then(setFeeMax))}
            >
              Give it up
            </Button>
          </>
        ) : (
          <>
            {feeMax > 0
              ? `Giving it up sends those back to you, for a fee of ${coins(feeMax)}.`
              : "Those are gone already, so giving it up costs nothing."}{" "}
            <Button isBusy={task.isBusy} onClick={act(cancel(feeMax))}>
              Confirm giving it up
            </Button>{" "}
            <Button onClick={() => setFeeMax(null)}>Back</Button>
          </>
        )}
      </Notice>
      <Outcome task={task} />
    </>
  );
}
