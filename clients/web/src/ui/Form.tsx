import type { ComponentChildren } from "preact";
import { useId, useState } from "preact/hooks";
import { explain } from "../model/errors.ts";
import { useFocus } from "./hooks.ts";

export interface Input<T> {
  id: string;
  text: string;
  setText: (text: string) => void;
  problem: string | null;
  /** Null while the text won't do. */
  value: T | null;
  /** Shows an error at the field, and moves the focus there. */
  complain: (error: unknown) => void;
  /** The value, or else null, with the reason shown at the field and the focus moved there. */
  take: () => T | null;
}

/** A field's state. `parse` throws the reason why a text won't do. */
export function useInput<T>(parse: (text: string) => T, initial = ""): Input<T> {
  const id = useId();
  const [{ text, problem }, set] = useState({ text: initial, problem: null as string | null });
  const complain = (error: unknown) => {
    set((old) => ({ ...old, problem: explain(error) }));
    document.getElementById(id)?.focus();
  };
  const read = (onError?: (error: unknown) => void) => {
    try {
      return parse(text.trim());
    } catch (error) {
      onError?.(error);
      return null;
    }
  };
  const setText = (text: string) => set({ text, problem: null });
  return { id, text, problem, value: read(), complain, take: () => read(complain), setText };
}

interface FieldProps {
  label: string;
  input: Input<unknown>;
  hint?: string;
  placeholder?: string;
  kind?: "coins" | "words" | "new-password" | "current-password";
  takesFocus?: boolean;
  /** Shown beside the box. */
  children?: ComponentChildren;
}

export function Field({ label, input, hint, placeholder, kind, takesFocus, children }: FieldProps) {
  const ref = useFocus<HTMLInputElement>(takesFocus === true);
  const note = input.problem ?? hint;
  const shared = {
    id: input.id,
    value: input.text,
    placeholder,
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
      ) : kind?.endsWith("password") ? (
        <input {...shared} ref={ref} type="password" autocomplete={kind} />
      ) : (
        <input {...shared} ref={ref} inputMode={kind === "coins" ? "decimal" : "text"} />
      )}
      {children}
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

interface ChoiceProps<T> {
  label: string;
  options: readonly T[];
  value: T;
  onChange: (chosen: T) => void;
}

export function Choice<T extends string>({ label, options, value, onChange }: ChoiceProps<T>) {
  const id = useId();
  return (
    <div class="field">
      <label for={id}>{label}</label>
      <select id={id} value={value} onChange={(event) => onChange(event.currentTarget.value as T)}>
        {options.map((option) => (
          <option key={option}>{option}</option>
        ))}
      </select>
    </div>
  );
}
