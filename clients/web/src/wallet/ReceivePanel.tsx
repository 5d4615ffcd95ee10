import { uriOf } from "@ferrybridge/client";
import { Copyable } from "../ui/parts.tsx";
import { QrCode } from "../ui/QrCode.tsx";
import type { Account } from "./account.ts";
import { Requesting } from "./Requesting.tsx";

export function ReceivePanel({ account }: { account: Account }) {
  const { wallet, keys } = account;
  return (
    <div class="stack">
      <Way
        label="Quay account"
        text={wallet.account}
        code={wallet.account}
        hint="For payments on Quay, which arrive in a second. Anyone who has it can read your balance and every payment."
      />
      <hr />
      <Way
        label="Keelchain address"
        text={keys.address}
        code={uriOf({ address: keys.address })}
        hint="Coins paid here stay on Keelchain until you move them."
      />
      <hr />
      <Requesting account={account} />
    </div>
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
