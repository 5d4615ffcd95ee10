// Choosing among the accounts of one set of words, and finding those that are in use.

import { ACCOUNTS_MAX, type FoundAccount, type Keys } from "@ferrybridge/client";
import { useState } from "preact/hooks";
import { coins, count } from "../model/format.ts";
import { useSite } from "../site.ts";
import { Choice } from "../ui/Form.tsx";
import { useTask } from "../ui/hooks.ts";
import { Button, Facts, Outcome } from "../ui/parts.tsx";

const NAMES = Array.from({ length: ACCOUNTS_MAX }, (_, number) => `Account ${number}`);

export function Accounts({ keys, onChoose }: { keys: Keys; onChoose: (number: number) => void }) {
  const [{ bridge }, task] = [useSite(), useTask()];
  const [found, setFound] = useState<FoundAccount[]>([]);
  const search = async () => {
    setFound([]);
    for await (const account of bridge.accountsOf(keys)) setFound((old) => [...old, account]);
    return "These words have no other account in use.";
  };
  return (
    <div class="stack">
      <h3>Accounts</h3>
      <p class="hint">
        Your words have {ACCOUNTS_MAX} accounts. Nothing on either ledger links them, unless you
        move coins between them. After a restore, look for the others.
      </p>
      <Choice
        label="Open account"
        options={NAMES}
        value={NAMES[keys.number]!}
        onChange={(name) => onChoose(NAMES.indexOf(name))}
      />
      <div class="row">
        <Button isBusy={task.isBusy} onClick={() => task.run(search)}>
          Find my accounts
        </Button>
      </div>
      {found.length > 0 && (
        <Facts rows={found.map((account) => [NAMES[account.keys.number]!, holdings(account)])} />
      )}
      <Outcome task={task} />
    </div>
  );
}

function holdings({ quay, keelchain, unsweptDeposits }: FoundAccount): string {
  const deposits = unsweptDeposits > 0 ? `, and ${count(unsweptDeposits, "unswept deposit")}` : "";
  return `${coins(quay)} on Quay, ${coins(keelchain)} on Keelchain${deposits}`;
}
