import { PASSPHRASE_CHARACTERS_MIN } from "@ferrybridge/client";
import { useState } from "preact/hooks";
import { Field, Form, useInput } from "../ui/Form.tsx";
import { useTask } from "../ui/hooks.ts";
import { Icon } from "../ui/Icon.tsx";
import { Button, Notice } from "../ui/parts.tsx";
import { decryptWords, encryptWords } from "./encryption.ts";

/** Two fields for a new passphrase. `seal` gives what to store, or null if a field has a problem. */
export function useNewPassphrase(label: string, isOptional: boolean) {
  const first = useInput((text) => {
    if ([...text].length >= PASSPHRASE_CHARACTERS_MIN || (isOptional && !text)) return text;
    throw new Error(`use at least ${PASSPHRASE_CHARACTERS_MIN} characters. Several words are best`);
  });
  const second = useInput((text) => {
    if (text !== first.value) throw new Error("the two differ");
    return text;
  });
  const seal = async (secret: string): Promise<string | null> => {
    const passphrase = first.take() === null ? null : second.take();
    if (!passphrase) return passphrase === null ? null : secret;
    const sealed = await encryptWords(secret, passphrase);
    [first, second].forEach((input) => input.setText(""));
    return sealed;
  };
  const hint = `It encrypts the words in this browser.${isOptional ? " On a devnet you may leave it empty." : ""}`;
  const fields = (
    <>
      <Field label={label} kind="new-password" input={first} hint={hint} />
      {(first.text || second.text) && (
        <Field label={`${label} again`} kind="new-password" input={second} />
      )}
    </>
  );
  return { fields, seal };
}

export function Unlock(props: {
  saved: string;
  onOpen: (secret: string) => void;
  onForget: () => void;
}) {
  const [task, input] = [useTask(), useInput((text) => text)];
  const [hasForgotten, setForgotten] = useState(false);
  const unlock = async () => {
    await decryptWords(props.saved, input.text.trim()).then(props.onOpen, input.complain);
  };
  return (
    <div class="card narrow locked">
      <Form onSubmit={() => task.run(unlock)}>
        <Icon name="lock" />
        <h1>Your wallet is locked</h1>
        <Field label="Passphrase" kind="current-password" input={input} takesFocus />
        <div class="row">
          <Button isPrimary isBusy={task.isBusy}>
            Unlock
          </Button>
          <Button onClick={() => setForgotten(!hasForgotten)}>I forgot it</Button>
        </div>
        {hasForgotten && (
          <>
            <Notice tone="attention" title="Only your words can bring the wallet back.">
              Remove it from this browser, and restore it from them. Without them, removing it loses
              its coins for good.
            </Notice>
            <Button onClick={props.onForget}>I have the words: remove this wallet</Button>
          </>
        )}
      </Form>
    </div>
  );
}
