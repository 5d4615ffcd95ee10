import { Link } from "../explorer/Link.tsx";
import { hashOf } from "../model/explorer.ts";
import { coins, count, shorten, wait } from "../model/format.ts";
import type { Claim, Overview } from "../model/server.ts";
import { useSite } from "../site.ts";
import { Badge, Card, type Tone } from "../ui/parts.tsx";

interface Standing {
  status: string;
  tone: Tone;
  story: string;
  /** The height of the block that it is counting down to. */
  due?: number;
}

export function Claims({ claims, height }: { claims: Overview["claims"]; height: number }) {
  const { blockMs } = useSite();
  const hidden = claims.open - claims.shown.length;
  return (
    <Card title="Claims">
      {claims.shown.length === 0 && (
        <p class="empty">
          <strong>Nobody is claiming from the vault</strong>
          An operator claims a lot once it has fronted as much. Anyone can kill a false claim.
        </p>
      )}
      <ul class="claims">
        {claims.shown.map((claim) => {
          const { status, tone, story, due } = standing(claim, height, blockMs);
          return (
            <li key={claim.txid}>
              <strong>
                <a href={hashOf({ name: { type: "transaction", id: claim.txid } })}>
                  {claim.operator === null ? "Quay" : `Operator ${claim.operator}`} claims{" "}
                  {coins(claim.value)}
                </a>
              </strong>
              <span aria-live="polite">
                <Badge tone={tone}>{status}</Badge>
              </span>
              {due !== undefined && (
                <progress
                  value={height - claim.mined}
                  max={due - claim.mined}
                  aria-label="Countdown"
                />
              )}
              <p class="hint">
                Lot {claim.lot}, at <Link name={{ type: "keelchain_block", id: claim.mined }} />.{" "}
                {story}{" "}
                {"by" in claim && (
                  <a href={hashOf({ name: { type: "transaction", id: claim.by } })}>
                    {shorten(claim.by)}
                  </a>
                )}
              </p>
            </li>
          );
        })}
      </ul>
      {hidden > 0 && <p class="hint">And {count(hidden, "newer claim")}.</p>}
    </Card>
  );
}

function standing(claim: Claim, height: number, blockMs: number | null): Standing {
  const when = (due: number) => (due > height + 1 ? `in ${wait(due - height, blockMs)}` : "now");
  switch (claim.state) {
    case "unanswered": {
      const due = claim.challenge_height;
      const story = claim.is_approved
        ? `Quay approved it. Unless its Release is mined, it can be challenged ${when(due)}.`
        : `Quay never approved it. Anyone can challenge it ${when(due)}. Left alone, it could take the lot ${when(claim.take_height)}.`;
      return claim.is_approved
        ? { status: "Awaiting its Release", tone: "busy", story, due }
        : { status: "False claim", tone: "bad", story, due };
    }
    case "released": {
      const story = `It can take the lot ${when(claim.take_height)}.`;
      return claim.is_approved
        ? { status: "Released", tone: "busy", story, due: claim.take_height }
        : { status: "Released without approval", tone: "bad", story, due: claim.take_height };
    }
    case "killed": {
      if (claim.operator === null) {
        const story = `An operator came back, and vetoed it at block ${claim.height}. The coins stay in the vault.`;
        return { status: "Cancelled", tone: "neutral", story };
      }
      const story = `Killed at block ${claim.height}, at the cost of the claimant's own stake. The coins stay in the vault.`;
      return { status: "Killed", tone: "good", story };
    }
    case "lapsed":
      return { status: "Lapsed", tone: "neutral", story: "Its lot has been spent another way." };
    case "taken": {
      const story = `Taken at block ${claim.height}.`;
      return claim.is_approved
        ? { status: claim.operator === null ? "Taken for users" : "Repaid", tone: "neutral", story }
        : { status: "Stolen", tone: "bad", story };
    }
  }
}
