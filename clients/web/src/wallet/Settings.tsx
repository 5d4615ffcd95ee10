import { useState } from "preact/hooks";
import { chooseNode, chosenNode, partsOf } from "../model/saved.ts";
import { useSite } from "../site.ts";
import { Field, Form, useInput } from "../ui/Form.tsx";
import { useTask } from "../ui/hooks.ts";
import { Icon } from "../ui/Icon.tsx";
import { Button, Copyable, Outcome } from "../ui/parts.tsx";
import type { Account } from "./account.ts";
import { Accounts } from "./Accounts.tsx";
import { download } from "./files.ts";
import { useNewPassphrase } from "./Passphrase.tsx";
import { Words } from "./Welcome.tsx";

/** The open wallet's secret, and what can be done with the stored copy. */
export interface Keeping {
  secret: string;
  /** Stores it anew, encrypted. */
  onSeal: (sealed: string) => void;
  /** Missing if it has no passphrase. */
  onLock?: () => void;
  onForget: () => void;
}

export function Settings(props: {
  keeping: Keeping;
  account: Account;
  onChoose: (number: number) => void;
}) {
  const { keeping, account, onChoose } = props;
  return (
    <details class="card settings">
      <summary>
        <h2>Settings</h2>
        <span class="hint">Words, passphrase, accounts, Keelchain node, exports</span>
        <Icon name="chevron" />
      </summary>
      <div class="columns">
        <div class="stack">
          <Backup {...keeping} />
          <hr />
          <ChangePassphrase {...keeping} />
        </div>
        <div class="stack">
          {account.keys.hasSiblings && (
            <>
              <Accounts keys={account.keys} onChoose={onChoose} />
              <hr />
            </>
          )}
          <KeelchainNode />
          <hr />
          <Parameters />
          <hr />
          <Descriptors account={account} />
        </div>
      </div>
    </details>
  );
}

/** The wallet can be forgotten only while its words are on the screen. */
function Backup({ secret, onForget }: Keeping) {
  const [isShown, show] = useState(false);
  const { words, signer } = partsOf(secret);
  return (
    <div class="stack">
      <h3>Your words</h3>
      <p class="hint">
        They restore everything, here or with <code>ferry wallet restore</code>. Check your copy
        before you remove the wallet from this browser.
      </p>
      <div class="row">
        <Button onClick={() => show(!isShown)}>{isShown ? "Hide" : "Show"} the words</Button>
      </div>
      {isShown && (
        <>
          <Words words={words} />
          {signer && (
            <div class="long">
              <Copyable label="Keep this descriptor with them" text={signer} />
            </div>
          )}
          <div class="row">
            <Button onClick={onForget}>I have them: remove this wallet</Button>
          </div>
        </>
      )}
    </div>
  );
}

function ChangePassphrase({ secret, onSeal, onLock }: Keeping) {
  const [task, { fields, seal }] = [useTask(), useNewPassphrase("New passphrase", false)];
  const change = async () => {
    const sealed = await seal(secret);
    if (sealed === null) return;
    onSeal(sealed);
    return "The wallet is encrypted with the new passphrase.";
  };
  return (
    <Form onSubmit={() => task.run(change)}>
      {fields}
      <div class="row">
        <Button isBusy={task.isBusy}>
          {onLock ? "Change the passphrase" : "Encrypt this wallet"}
        </Button>
      </div>
      <Outcome task={task} />
    </Form>
  );
}

function Descriptors({ account: { wallet, trial } }: { account: Account }) {
  const task = useTask();
  const save = async () => {
    trial.demand();
    download("descriptors.json", JSON.stringify(await wallet.descriptors(), null, 2));
  };
  return (
    <>
      <h3>Watch it from another wallet</h3>
      <p class="hint">
        Descriptors of your Keelchain coins and deposit addresses. They can't spend.
      </p>
      <div class="row">
        <Button isBusy={task.isBusy} onClick={() => task.run(save)}>
          Save descriptors.json
        </Button>
      </div>
      <Outcome task={task} />
    </>
  );
}

function KeelchainNode() {
  const input = useInput((text) => {
    if (text === "") return { url: null };
    if (/^https?:\/\/[\w.:-]+(\/\S*)?$/.test(text)) return { url: new URL(text) };
    throw new Error("give an address such as http://127.0.0.1:18443");
  }, chosenNode() ?? "");
  const submit = () => {
    const choice = input.take();
    if (!choice) return;
    chooseNode(choice.url);
    location.reload();
  };
  return (
    <Form onSubmit={submit}>
      <Field
        label="Keelchain node"
        input={input}
        hint="It is believed about deposits and fees, and sends your refunds. Leave it empty for this site's."
      />
      <div class="row">
        <Button>Use this node</Button>
      </div>
    </Form>
  );
}

function Parameters() {
  const { bridge } = useSite();
  const save = () => download("network.json", JSON.stringify(bridge.published, null, 2));
  return (
    <>
      <h3>The bridge's public parameters</h3>
      <p class="hint">
        With this file, your words and any Keelchain node, you can refund a deposit even if this
        site is gone. It holds no secret.
      </p>
      <div class="row">
        <Button onClick={save}>Save network.json</Button>
      </div>
    </>
  );
}
