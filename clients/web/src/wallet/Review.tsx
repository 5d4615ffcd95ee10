import {
  FeeRoseError,
  RejectedError,
  UnansweredError,
  type Unsigned,
  type Wallet,
} from "@ferrybridge/client";
import type { ComponentChildren } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { explain, isUnanswered, NOT_FINAL, toBeShown } from "../model/errors.ts";
import { Form } from "../ui/Form.tsx";
import { useFocus, useTask } from "../ui/hooks.ts";
import { Button, Facts, Outcome } from "../ui/parts.tsx";
import type { Account } from "./account.ts";
import { SignElsewhere } from "./SignElsewhere.tsx";

/** What the user is about to do, and all that it costs. */
export interface Proposal {
  rows: [string, ComponentChildren][];
  /** Does it and says what happened, or else hands back what an outside wallet must sign. */
  carryOut: () => Promise<string | Handover>;
}

interface Handover {
  wallet: Wallet;
  unsigned: Unsigned;
  to: string;
  outcome: string;
}

/** `feeMax` is the fee that the review showed. */
export async function payOnKeelchain(
  wallet: Wallet,
  { to, units, feeMax }: { to: string; units: number; feeMax: number },
  outcome: string,
) {
  if (!wallet.keys.canSign) {
    const unsigned = await wallet.paymentPsbt(to, units, { feeMax }).catch(toBeShown);
    return { wallet, unsigned, to, outcome };
  }
  await wallet.pay(to, units, { feeMax }).catch(toBeShown);
  return outcome;
}

/** It is shown only for as long as it is true. */
class MayStillLand extends Error {}

interface Props {
  account: Account;
  /** "deposit", "payment" or "withdrawal". */
  noun: string;
  /** Null if a field has shown its own problem. */
  propose: () => Promise<Proposal | null>;
  onDone: () => void;
  /** An open review is worked out again when this changes. */
  holdsWhile?: unknown;
  children: ComponentChildren;
  /** Shown under the form, and not under its review. */
  footer?: ComponentChildren;
}

/** A form whose costs are shown before anything is signed. */
export function Review({ account, noun, propose, onDone, holdsWhile, children, footer }: Props) {
  const [proposal, setProposal] = useState<Proposal | null>(null);
  const [handover, setHandover] = useState<Handover | null>(null);
  const task = useTask();
  const heading = useFocus<HTMLHeadingElement>(proposal !== null);
  const isReviewing = proposal !== null || handover !== null;
  const [box, wasReviewing] = [useRef<HTMLDivElement>(null), useRef(false)];
  useEffect(() => {
    if (wasReviewing.current && !isReviewing) box.current?.focus({ preventScroll: true });
    wasReviewing.current = isReviewing;
  }, [isReviewing]);
  // The form stays live while a proposal is worked out, so one may come back for something else.
  const wanted = useRef({ noun, round: 0 });
  wanted.current.noun = noun;
  const workOut = async (show: (fresh: Proposal | null) => void) => {
    const round = ++wanted.current.round;
    const fresh = await propose();
    if (wanted.current.round === round && wanted.current.noun === noun) show(fresh);
  };
  useEffect(() => {
    if (!proposal || task.isBusy) return;
    workOut((fresh) => setProposal((open) => open && fresh)).catch(() => {});
  }, [holdsWhile]);

  // "Sent" stops being true once Keelchain drops a payment, or the user gives it up or replaces it.
  const sent = account.keelchain.value?.sent ?? [];
  const [newest, told] = [sent[0], useRef<string>(undefined)];
  useEffect(() => {
    const isReplaced = told.current && !sent.some((payment) => payment.txid === told.current);
    const isUndone = ["dropped", "giving_up"].includes(newest?.state ?? "");
    told.current = newest?.txid;
    if ((isReplaced || isUndone) && task.outcome) task.run(async () => {});
  }, [newest?.txid, newest?.state]);

  const confirm = (proposal: Proposal) => async () => {
    let next: Proposal | null = null;
    try {
      const outcome = await proposal.carryOut();
      if (typeof outcome !== "string") return setHandover(outcome);
      onDone();
      return outcome;
    } catch (error) {
      if (error instanceof FeeRoseError) next = await propose().catch(toBeShown);
      if (error instanceof RejectedError && noun !== "deposit") {
        // A withdrawal's fee may have risen since its quote.
        const requote = () =>
          propose().then(
            (fresh) => ((next = fresh), "Check the new quote."),
            (why) => `Now: ${explain(why)}`,
          );
        const advice = noun === "withdrawal" ? await requote() : "";
        throw new Error(`${explain(error)} ${NOT_FINAL} ${advice}`.trim());
      }
      if (!isUnanswered(error) || account.wallet.unanswered.length === 0) throw error;
      onDone();
      throw new MayStillLand(
        `Quay gave no proven answer. Don't repeat the ${noun}: it may still land`,
      );
    } finally {
      setProposal(next);
    }
  };
  const onSent = (outcome: string) => () => {
    setHandover(null);
    onDone();
    task.run(async () => outcome);
  };
  const [{ waiting, endings }, pointedAtANotice] = [account.resending, useRef<unknown>(null)];
  const hasNotice = waiting.length + endings.length > 0;
  if (hasNotice && task.error instanceof UnansweredError) pointedAtANotice.current = task.error;
  const isOutdated =
    (task.error instanceof MayStillLand && waiting.length === 0) ||
    (task.error === pointedAtANotice.current && !hasNotice);
  return (
    <div class="stack review" tabIndex={-1} ref={box}>
      {handover ? (
        <SignElsewhere
          {...handover}
          onSent={onSent(handover.outcome)}
          onCancel={() => setHandover(null)}
        />
      ) : proposal ? (
        <Form key="review" onSubmit={() => task.run(confirm(proposal))}>
          <h2 tabIndex={-1} ref={heading}>
            Check this {noun}
          </h2>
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
        <Form key="entry" onSubmit={() => task.run(() => workOut(setProposal).catch(toBeShown))}>
          {children}
          <div class="row">
            <Button isPrimary isBusy={task.isBusy}>
              Review {noun}
            </Button>
          </div>
        </Form>
      )}
      {!isOutdated && <Outcome task={task} />}
      {!isReviewing && footer}
    </div>
  );
}
