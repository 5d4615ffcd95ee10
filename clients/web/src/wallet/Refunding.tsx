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
  outpoint: string;
  /** Whether a Refund of it already waits in the mempool. */
  isBump: boolean;
  onTaken: () => void;
}

function only<T extends object>([attempt]: (T | { error: string })[]): T {
  if (!attempt)
    throw new Error("Keelchain doesn't let it be refunded just now. Try after the next block");
  if ("error" in attempt) throw new Error(attempt.error);
  return attempt;
}

/** Takes back one deposit, for the fee that is shown beside the button. */
export function Refunding({ account: { wallet, refresh }, outpoint, isBump, onTaken }: Props) {
  const [task, { pollMs }] = [useTask(), useSite()];
  const [unsigned, setUnsigned] = useState<Unsigned | null>(null);
  const quoteNow = async () =>
    only<{ fee: number; unitsAVbyte: number }>(await wallet.refundFees(outpoint));
  const { value: quote, error } = useLive(quoteNow, 4 * pollMs);
  const take = (work: () => Promise<unknown>) => () =>
    task.run(async () => {
      await work();
      onTaken();
      refresh();
    });
  const refund = async () => {
    if (wallet.keys.canSign) only(await wallet.refund(quote!.unitsAVbyte, outpoint));
    else setUnsigned(only<Unsigned>(await wallet.refundPsbts(quote!.unitsAVbyte, outpoint)));
  };
  if (unsigned) {
    const close = take(async () => setUnsigned(null));
    const to = wallet.keys.address;
    return <SignElsewhere {...{ wallet, unsigned, to }} onSent={close} onCancel={close} />;
  }
  return (
    <>
      <div class="row">
        <Button isPrimary={!isBump} isBusy={task.isBusy} isOff={!quote} onClick={take(refund)}>
          {isBump ? "Send it again at today's fee" : "Refund to my Keelchain address"}
        </Button>
      </div>
      <p class="hint">
        {quote
          ? `The network's fee is ${coins(quote.fee)}, out of the deposit.`
          : error
            ? explain(error)
            : "Working out the fee…"}
      </p>
      <Outcome task={task} />
    </>
  );
}
