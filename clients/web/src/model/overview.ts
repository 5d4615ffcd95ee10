// What the public page warns of.

import type { Overview } from "./server.ts";

/** Why no coins cross although Quay runs, if that is so. A full vault doesn't show it. */
export function standstill({
  quay,
  operators,
}: Pick<Overview, "quay" | "operators">): string | null {
  if (quay.has_deep_reorg) {
    return "A reorg took a block that Quay had buried. Nothing is paid, minted or timed out, and withdrawals are refused.";
  }
  if (operators.some(({ standing }) => standing === "active")) return null;
  return operators.some(({ standing }) => standing === "barred")
    ? "No operator may pay, so no withdrawal is paid for now."
    : "No operator is at work, so no withdrawal is paid and no deposit is swept. Once they time out, their owners can take them back.";
}
