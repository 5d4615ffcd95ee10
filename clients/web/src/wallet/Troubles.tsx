import { accountOf, withdrawalIn, type Network, type SignedRequest } from "@ferrybridge/client";
import { explain, isLie, NOT_FINAL } from "../model/errors.ts";
import { coins, shorten } from "../model/format.ts";
import { useSite } from "../site.ts";
import { Button, Notice } from "../ui/parts.tsx";
import type { Account } from "./account.ts";
import { Dropped } from "./Dropped.tsx";

const ENDINGS = {
  made: "was made.",
  refused: "was turned down.",
  rejected: `was turned down. ${NOT_FINAL}`,
  expired: "expired. It was not made, and cost nothing.",
  unknown: "may have been made. No node can say, so check your balance.",
};

export function Troubles({ account }: { account: Account }) {
  const { network } = useSite().parameters;
  const { waiting, endings, dismiss } = account.resending;
  return (
    <>
      <Reach account={account} />
      {account.keelchain.value?.lost.map((payment) => (
        <Dropped key={payment.txid} {...{ account, payment }} />
      ))}
      {waiting.map((request) => (
        <Notice
          key={request.signature}
          tone="attention"
          title="A request of yours has no answer yet."
        >
          It is your {describe(request, network)}. This page keeps sending the same one, which can't
          be carried out twice.
        </Notice>
      ))}
      {endings.map((ending) => (
        <Notice
          key={ending.request.signature}
          tone={ending.outcome === "made" ? "good" : "attention"}
          title={`Your earlier ${describe(ending.request, network)} ${ENDINGS[ending.outcome]}`}
        >
          <Button onClick={() => dismiss(ending)}>Dismiss</Button>
        </Notice>
      ))}
    </>
  );
}

function describe({ action }: SignedRequest, network: Network): string {
  if ("transfer" in action) {
    const { amount, to } = action.transfer;
    return `payment of ${coins(amount)} to ${shorten(accountOf(to, network))}`;
  }
  const withdrawal = withdrawalIn(action);
  if (withdrawal) return `withdrawal of ${coins(withdrawal.amount)}`;
  return "request to take a withdrawal back";
}

/** What is wrong with the ways to the two ledgers, and what still works. */
function Reach({ account: { quay, keelchain, address, isQuayDown } }: { account: Account }) {
  const lie = [quay.error, address.error].find(isLie);
  if (lie) {
    return (
      <Notice tone="bad" title="This node is lying.">
        {explain(lie)}
      </Notice>
    );
  }
  if (quay.value?.hasDeepReorg && !quay.error) {
    return (
      <Notice tone="bad" title="A deep reorg of Keelchain has stopped the bridge.">
        Nothing is minted, paid or reclaimed until its members mend that, and nobody can say when.
        Deposits that are not in the vault can still be refunded.
      </Notice>
    );
  }
  if (isQuayDown && keelchain.error) {
    return (
      <Notice tone="attention" title="Neither ledger can be reached.">
        You may be offline. What you see may be out of date, and this page keeps trying.
      </Notice>
    );
  }
  if (isQuayDown) {
    return (
      <Notice tone="attention" title="Quay is down, or this node is cut off from it.">
        Deposits, withdrawals and payments on Quay wait for it. Refunds need only Keelchain, and
        still work.
      </Notice>
    );
  }
  return keelchain.error ? (
    <Notice tone="attention" title="Keelchain can't be reached.">
      Sending and withdrawing still work. For a deposit or a refund, choose another node under
      Settings.
    </Notice>
  ) : null;
}
