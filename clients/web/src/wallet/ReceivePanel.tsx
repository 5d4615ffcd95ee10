import { uriOf } from "@ferrybridge/client";
import { useEffect } from "preact/hooks";
import { useSite } from "../site.ts";
import { useLive, useTask } from "../ui/hooks.ts";
import { Button, Copyable, Loading, Notice, Outcome } from "../ui/parts.tsx";
import { QrCode } from "../ui/QrCode.tsx";
import { explain } from "../model/errors.ts";
import type { Account } from "./account.ts";
import { Requesting } from "./Requesting.tsx";

export function ReceivePanel({ account }: { account: Account }) {
  const { wallet } = account;
  return (
    <div class="stack">
      <Way
        label="Quay account"
        text={wallet.account}
        code={wallet.account}
        hint="For payments on Quay, which arrive in a second. Anyone who has it can read your balance and every payment."
      />
      <hr />
      <FreshAddress account={account} />
      <hr />
      <Requesting account={account} />
    </div>
  );
}

function FreshAddress({ account: { wallet, keelchain } }: { account: Account }) {
  const [{ pollMs }, task] = [useSite(), useTask()];
  const pause = (hasFailed: boolean) => (hasFailed ? 6 * pollMs : Infinity);
  const {
    value: address,
    error,
    refresh,
  } = useLive(() => wallet.addresses.current(), pause, [wallet]);
  useEffect(refresh, [keelchain.value]);
  if (error !== undefined) {
    return (
      <Notice tone="attention" title="There is no new Keelchain address just now.">
        {explain(error)}
      </Notice>
    );
  }
  if (!address) return <Loading>Looking for an unused Keelchain address…</Loading>;
  const renew = () => wallet.addresses.current({ isNew: true }).then(refresh);
  return (
    <>
      <Way
        label="Keelchain address"
        text={address}
        code={uriOf({ address })}
        hint="It changes once it is paid, and old ones keep working. Coins paid here stay on Keelchain until you move them."
      />
      <div class="row">
        <Button isBusy={task.isBusy} onClick={() => task.run(renew)}>
          Show a new address
        </Button>
      </div>
      <Outcome task={task} />
    </>
  );
}

function Way({ label, text, code, hint }: Record<"label" | "text" | "code" | "hint", string>) {
  return (
    <div class="deposit-address">
      <QrCode text={code} label={`The ${label} as a QR code`} />
      <div class="stack">
        <Copyable label={label} text={text} />
        <p class="hint">{hint}</p>
      </div>
    </div>
  );
}
