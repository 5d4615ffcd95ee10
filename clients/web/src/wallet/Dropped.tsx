import type { DroppedPayment } from "@ferrybridge/client";
import { useState } from "preact/hooks";
import { coins, shorten } from "../model/format.ts";
import { useTask } from "../ui/hooks.ts";
import { Button, Notice, Outcome } from "../ui/parts.tsx";
import type { Account } from "./account.ts";
import { giveUp, useHandover } from "./SpeedUp.tsx";

/** A payment that Keelchain doesn't have, and what its payer can do about it. */
export function Dropped({ account, payment }: { account: Account; payment: DroppedPayment }) {
  const [{ wallet, refresh }, task] = [account, useTask()];
  const [feeMax, setFeeMax] = useState<number | null>(null);
  const [signing, handOver] = useHandover(account);
  const sendAgain = () => task.run(() => wallet.sendAgain(payment).finally(refresh));
  const confirmGivingUp = (feeMax: number) =>
    task.run(async () => {
      setFeeMax(null);
      handOver(await giveUp(account, payment.txid, feeMax));
    });
  if (signing) return signing;
  const [title, advice] = describe(payment);
  return (
    <>
      <Notice tone="attention" title={title}>
        It is {shorten(payment.txid)}. {advice}{" "}
        {feeMax === null ? (
          <>
            {!payment.isGivenUp && !payment.rival && (
              <Button isBusy={task.isBusy} onClick={sendAgain}>
                Send it again
              </Button>
            )}{" "}
            {payment.reservedValue === undefined && (
              <Button
                isOff={task.isBusy}
                onClick={() =>
                  task.run(() => wallet.giveUpFee(payment).then(setFeeMax).finally(refresh))
                }
              >
                Give it up
              </Button>
            )}
          </>
        ) : (
          <>
            {feeMax > 0
              ? `Giving it up sends those back to you, for a fee of ${coins(feeMax)}.`
              : "Those are gone already, so giving it up costs nothing."}{" "}
            <Button isBusy={task.isBusy} onClick={() => confirmGivingUp(feeMax)}>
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

function describe({ amount, isGivenUp, rival, reservedValue }: DroppedPayment): [string, string] {
  if (reservedValue !== undefined) {
    return [
      `Keelchain has dropped your deposit of ${coins(amount)}.`,
      `A lender has paid you for it, and only this very transaction repays the lender. So ${coins(reservedValue)} of yours are held for it.`,
    ];
  }
  if (rival) {
    return [
      `Your payment of ${coins(amount)} was not made.`,
      `Another payment from this wallet, ${shorten(rival.txid)}, has spent its coins. Give it up before you pay again.`,
    ];
  }
  return [
    isGivenUp
      ? `Your payment of ${coins(amount)} was not made, but is not cancelled.`
      : `Keelchain has dropped your payment of ${coins(amount)}.`,
    "A node that kept it can still have it mined, until you spend its coins.",
  ];
}
