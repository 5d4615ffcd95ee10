import type { ComponentChildren } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { isUnanswered } from "../model/errors.ts";
import { Form } from "../ui/Form.tsx";
import { useFocus, useTask } from "../ui/hooks.ts";
import { Button, Facts, Outcome } from "../ui/parts.tsx";

/** What the user is about to do, and all that it costs. */
export interface Proposal {
  rows: [string, ComponentChildren][];
  /** Does it, and says what happened. */
  carryOut: () => Promise<string>;
}

export const QUAY_BEHIND: Proposal["rows"][number] = [
  "Warning",
  "Quay is not following Keelchain. Nothing is minted, paid or reclaimed until it does.",
];

interface Props {
  /** "deposit", "payment" or "withdrawal". */
  noun: string;
  /** Null if a field has shown its own problem. */
  propose: () => Promise<Proposal | null>;
  onDone: () => void;
  /** An open review is worked out again when this changes. */
  holdsWhile?: unknown;
  children: ComponentChildren;
}

/** A form whose costs are shown before anything is signed. */
export function Review({ noun, propose, onDone, holdsWhile, children }: Props) {
  const [proposal, setProposal] = useState<Proposal | null>(null);
  const task = useTask();
  const heading = useFocus<HTMLHeadingElement>(proposal !== null);
  const [box, wasReviewing] = [useRef<HTMLDivElement>(null), useRef(false)];
  useEffect(() => {
    if (wasReviewing.current && !proposal) box.current?.focus({ preventScroll: true });
    wasReviewing.current = proposal !== null;
  }, [proposal]);
  useEffect(() => {
    if (!proposal || task.isBusy) return;
    void propose().then(
      (fresh) => setProposal((open) => open && fresh),
      () => {},
    );
  }, [holdsWhile]);

  const confirm = (proposal: Proposal) => async () => {
    try {
      const outcome = await proposal.carryOut();
      onDone();
      return outcome;
    } catch (error) {
      if (!isUnanswered(error)) throw error;
      onDone();
      throw new Error(`Quay gave no proven answer. Don't repeat the ${noun}: it may still land`);
    } finally {
      setProposal(null);
    }
  };
  return (
    <div class="stack" tabIndex={-1} ref={box}>
      {proposal ? (
        <Form key="review" onSubmit={() => task.run(confirm(proposal))}>
          <h3 tabIndex={-1} ref={heading}>
            Check this {noun}
          </h3>
          <Facts rows={proposal.rows} />
          <div class="row">
            <Button isPrimary isBusy={task.isBusy}>
              Confirm {noun}
            </Button>
            <Button isOff={task.isBusy} onClick={() => setProposal(null)}>
              Back
            </Button>
          </div>
        </Form>
      ) : (
        <Form key="entry" onSubmit={() => task.run(async () => setProposal(await propose()))}>
          {children}
          <div class="row">
            <Button isPrimary isBusy={task.isBusy}>
              Review {noun}
            </Button>
          </div>
        </Form>
      )}
      <Outcome task={task} />
    </div>
  );
}
