import type { Unsigned, Wallet } from "@ferrybridge/client";
import type { ComponentChildren } from "preact";
import { Field, Form, useInput } from "../ui/Form.tsx";
import { useFocus, useTask } from "../ui/hooks.ts";
import { Button, Copyable, Outcome } from "../ui/parts.tsx";
import { download } from "./files.ts";

interface Props {
  wallet: Wallet;
  unsigned: Unsigned;
  /** The address that the other wallet must show. */
  to: string;
  onSent?: () => void;
  onCancel?: () => void;
  /** If given, the signed PSBT goes here and is not sent. */
  check?: (psbt: string) => Promise<void>;
  children?: ComponentChildren;
}

/** Hands a PSBT to the wallet that has the key, and sends what comes back. */
export function SignElsewhere(props: Props) {
  const { wallet, unsigned, to, onSent, onCancel, check, children } = props;
  const [task, signed] = [useTask(), useInput((text) => text)];
  const send = () =>
    task.run(async () => {
      if (check) return check(signed.text);
      await wallet.broadcast(unsigned.txid, signed.text);
      onSent?.();
    });
  const save = () => {
    const bytes = Uint8Array.from(atob(unsigned.psbt), (it) => it.charCodeAt(0));
    download(`${unsigned.txid.slice(0, 8)}.psbt`, bytes);
  };
  const load = async ({ currentTarget: { files } }: { currentTarget: HTMLInputElement }) => {
    if (!files?.[0]) return;
    const bytes = new Uint8Array(await files[0].arrayBuffer());
    const text = new TextDecoder().decode(bytes);
    const binary = Array.from(bytes, (it) => String.fromCharCode(it)).join("");
    signed.setText(text.startsWith("psbt") ? btoa(binary) : text);
  };
  return (
    <Form onSubmit={send}>
      <h2 tabIndex={-1} ref={useFocus(!check)}>
        Sign this in your other wallet
      </h2>
      {children && <p>{children}</p>}
      <p class="hint">
        Check there that it pays <code>{to}</code>
      </p>
      <div class="long">
        <Copyable label="Unsigned PSBT" text={unsigned.psbt} />
      </div>
      <div class="row">
        <Button onClick={save}>Save as a file</Button>
      </div>
      <Field
        label="Signed PSBT"
        kind="words"
        input={signed}
        placeholder="Paste it here, or open its file"
      />
      <input type="file" aria-label="Signed PSBT file" onChange={load} />
      <div class="row">
        <Button isPrimary isBusy={task.isBusy}>
          {check ? "Check it" : "Send it"}
        </Button>
        {onCancel && (
          <Button isOff={task.isBusy} onClick={onCancel}>
            Cancel
          </Button>
        )}
      </div>
      <Outcome task={task} />
    </Form>
  );
}
