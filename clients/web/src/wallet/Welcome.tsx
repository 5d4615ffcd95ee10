import { firstKeyOf, mnemonicIn, newMnemonic } from "@ferrybridge/client";
import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { keysIn, secretOf } from "../model/saved.ts";
import { useSite } from "../site.ts";
import { Field, Form, useInput } from "../ui/Form.tsx";
import { useFocus, useTask } from "../ui/hooks.ts";
import { Icon, type IconName } from "../ui/Icon.tsx";
import { Button, Outcome } from "../ui/parts.tsx";
import { useNewPassphrase } from "./Passphrase.tsx";

type OnOpen = (held: { saved: string; secret: string }, isForGood: boolean) => void;

export function Welcome({ onOpen }: { onOpen: OnOpen }) {
  const [stage, setStage] = useState<"first" | "back" | "create" | "create-signer" | "restore">(
    "first",
  );
  const onBack = () => setStage("back");
  const heading = useFocus<HTMLHeadingElement>(stage === "back");
  if (stage === "create" || stage === "create-signer")
    return <Create hasSigner={stage === "create-signer"} onOpen={onOpen} onBack={onBack} />;
  if (stage === "restore") return <Restore onOpen={onOpen} onBack={onBack} />;
  return (
    <div class="welcome">
      <h1 tabIndex={-1} ref={heading}>
        Carry your coins from Keelchain to Quay, and back
      </h1>
      <p class="lead">
        On Quay they are spent in under a second. The vault that holds them meanwhile opens only in
        ways that were signed before they went in.
      </p>
      <div class="row">
        <Button isPrimary onClick={() => setStage("create")}>
          Create a wallet
        </Button>
        <Button onClick={() => setStage("restore")}>Restore from twelve words</Button>
        <Button onClick={() => setStage("create-signer")}>Use a hardware wallet</Button>
      </div>
      <Crossway />
      <ul class="promises">
        <Point icon="key" title="Your keys stay here">
          They are made in this browser and never sent. The same words work in the command line.
        </Point>
        <Point icon="shield" title="Quay's answers are checked">
          This page works out your address itself, and checks the proof of every balance.
        </Point>
        <Point icon="back" title="There is always a way back">
          A deposit that doesn't arrive is refunded. A withdrawal that isn't paid is reclaimed.
        </Point>
      </ul>
    </div>
  );
}

function Crossway() {
  return (
    <svg class="crossway" viewBox="0 0 360 230" aria-hidden="true">
      <path
        class="water"
        d="M96 196q14-10 28 0t28 0 28 0 28 0 28 0 28 0M124 216q14-10 28 0t28 0 28 0 28 0"
      />
      <path
        class="span"
        d="M50 140Q180-70 310 140M40 140h280M102 73v67M141 44v96M180 35v105M219 44v96M258 73v67"
      />
      <path class="keel" d="M0 140h88v40l-14 50H0z" />
      <path class="quay" d="M360 140h-88v40l14 50h74z" />
      <circle class="coin" cx="160" cy="127" r="10" />
      <text x="42" y="172">
        Keelchain
      </text>
      <text x="316" y="172">
        Quay
      </text>
    </svg>
  );
}

function Point({
  icon,
  title,
  children,
}: {
  icon: IconName;
  title: string;
  children: ComponentChildren;
}) {
  return (
    <li>
      <Icon name={icon} />
      <h2>{title}</h2>
      <p>{children}</p>
    </li>
  );
}

function Create(props: { hasSigner: boolean; onOpen: OnOpen; onBack: () => void }) {
  const { hasSigner, onOpen, onBack } = props;
  const [words] = useState(() => newMnemonic({ signer: hasSigner }));
  const take = () => words;
  return (
    <Opening
      title={`Write down these ${hasSigner ? "fifteen" : "twelve"} words`}
      action="I have written them down"
      signerField={hasSigner ? "open" : "none"}
      {...{ take, onOpen, onBack }}
    >
      <p>They are the only way back to your coins, and whoever has them can spend them.</p>
      <Words words={words} />
    </Opening>
  );
}

function Restore({ onOpen, onBack }: { onOpen: OnOpen; onBack: () => void }) {
  const input = useInput(mnemonicIn);
  return (
    <Opening
      title="Restore a wallet"
      action="Restore"
      signerField="folded"
      take={input.take}
      {...{ onOpen, onBack }}
    >
      <p>This brings back both balances, your recent activity, and any refund that is due.</p>
      <Field
        label="Twelve words"
        kind="words"
        input={input}
        hint="In order, with spaces between. If they were made for a hardware wallet, give its descriptor below too."
      />
    </Opening>
  );
}

interface OpeningProps {
  title: string;
  action: string;
  /** How the field for a hardware wallet's descriptor is shown. */
  signerField: "none" | "folded" | "open";
  take: () => string | null;
  onOpen: OnOpen;
  onBack: () => void;
  children: ComponentChildren;
}

function Opening({ title, action, signerField, take, onOpen, onBack, children }: OpeningProps) {
  const [isForGood, setForGood] = useState(true);
  const [task, passphrase] = [
    useTask(),
    useNewPassphrase("Passphrase", useSite().parameters.network.devnet),
  ];
  const signer = useInput((text) => text && firstKeyOf(text).descriptor);
  const submit = async () => {
    const words = take();
    const descriptor = words === null ? null : signer.take();
    if (words === null || descriptor === null) return;
    const secret = secretOf(words, descriptor);
    // This throws if the words need something that was left out.
    keysIn(secret);
    const saved = await passphrase.seal(secret);
    if (saved !== null) onOpen({ saved, secret }, isForGood);
  };
  return (
    <div class="card narrow">
      <Form onSubmit={() => task.run(submit)}>
        <h1 tabIndex={-1} ref={useFocus()}>
          {title}
        </h1>
        {children}
        {passphrase.fields}
        {signerField !== "none" && (
          <details
            class="outside"
            open={signerField === "open" || signer.problem !== null || undefined}
          >
            <summary>
              <Icon name="key" />
              <span>Use a hardware wallet for Keelchain</span>
              <Icon name="chevron" />
            </summary>
            <Field
              label="Its descriptor"
              input={signer}
              placeholder="tr([fingerprint/86h/1h/0h]tpub…/0/*)"
              hint="It then signs your deposits and refunds, as PSBTs. Keep this with the words: restoring needs both."
            />
          </details>
        )}
        <label class="tick">
          <input type="checkbox" checked={isForGood} onChange={() => setForGood(!isForGood)} />
          <span>
            Keep the wallet after this tab closes
            <span class="hint">Untick this on a shared computer.</span>
          </span>
        </label>
        <div class="row">
          <Button isPrimary isBusy={task.isBusy}>
            {action}
          </Button>
          <Button onClick={onBack}>Back</Button>
        </div>
        <Outcome task={task} />
      </Form>
    </div>
  );
}

export function Words({ words }: { words: string }) {
  const list = words.split(" ");
  return (
    <ol
      class="word-list"
      aria-label={`${list.length === 12 ? "Twelve" : list.length} words`}
      translate={false}
    >
      {list.map((word, index) => (
        <li key={index}>{word}</li>
      ))}
    </ol>
  );
}
