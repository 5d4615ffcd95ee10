import { useState } from "preact/hooks";
import { chooseNode, chosenNode } from "../model/saved.ts";
import { useSite } from "../site.ts";
import { Field, Form, useInput } from "../ui/Form.tsx";
import { Icon } from "../ui/Icon.tsx";
import { Button } from "../ui/parts.tsx";
import { Words } from "./Welcome.tsx";

export function Settings({ words, onForget }: { words: string; onForget: () => void }) {
  return (
    <details class="card settings">
      <summary>
        <h2>Settings</h2>
        <span class="hint">Words, Keelchain node, parameters</span>
        <Icon name="chevron" />
      </summary>
      <div class="columns">
        <Backup words={words} onForget={onForget} />
        <div class="stack">
          <KeelchainNode />
          <hr />
          <Parameters />
        </div>
      </div>
    </details>
  );
}

/** The wallet can be forgotten only while its words are on the screen. */
function Backup({ words, onForget }: { words: string; onForget: () => void }) {
  const [isShown, show] = useState(false);
  return (
    <div class="stack">
      <h3>Your twelve words</h3>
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
          <div class="row">
            <Button onClick={onForget}>I have them: remove this wallet</Button>
          </div>
        </>
      )}
    </div>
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
  const save = () => {
    const file = new Blob([JSON.stringify(bridge.published, null, 2)]);
    const link = Object.assign(document.createElement("a"), { download: "network.json" });
    link.href = URL.createObjectURL(file);
    link.click();
  };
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
