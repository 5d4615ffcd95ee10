import type { ComponentChildren } from "preact";
import { useId, useState } from "preact/hooks";
import { explain } from "../model/errors.ts";

export interface Input<T> {
  id: string;
  text: string;
  setText: (text: string) => void;
  problem: string | null;
  /** The value, or else null, with the reason shown at the field and the focus moved there. */
  take: () => T | null;
}

/** A field's state. `parse` throws the reason why a text won't do. */
export function useInput<T>(parse: (text: string) => T, initial = ""): Input<T> {
  const id = useId();
  const [{ text, problem }, set] = useState({ text: initial, problem: null as string | null });
  const take = () => {
    try {
      return parse(text.trim());
    } catch (error) {
      set({ text, problem: explain(error) });
      document.getElementById(id)?.focus();
      return null;
    }
  };
  return { id, text, problem, take, setText: (text) => set({ text, problem: null }) };
}

interface FieldProps {
  label: string;
  input: Input<unknown>;
  hint?: string;
  kind?: "coins" | "words";
}

export function Field({ label, input, hint, kind }: FieldProps) {
  const note = input.problem ?? hint;
  const shared = {
    id: input.id,
    value: input.text,
    onInput: (event: { currentTarget: { value: string } }) =>
      input.setText(event.currentTarget.value),
    "aria-invalid": input.problem !== null,
    "aria-describedby": note ? `${input.id}-note` : undefined,
    // A spelling checker may send the text away.
    spellcheck: false,
    autocomplete: "off",
    autocapitalize: "none" as const,
  };
  return (
    <div class={`field ${kind ?? ""}`}>
      <label for={input.id}>{label}</label>
      {kind === "words" ? (
        <textarea {...shared} rows={3} />
      ) : (
        <input {...shared} inputMode={kind === "coins" ? "decimal" : "text"} />
      )}
      {note && (
        <p
          id={`${input.id}-note`}
          key={note}
          class={input.problem ? "problem" : "hint"}
          role={input.problem ? "alert" : undefined}
        >
          {note}
        </p>
      )}
    </div>
  );
}

export function Form(props: { onSubmit: () => void; children: ComponentChildren }) {
  const submit = (event: Event) => {
    event.preventDefault();
    props.onSubmit();
  };
  return (
    <form class="stack" onSubmit={submit}>
      {props.children}
    </form>
  );
}
