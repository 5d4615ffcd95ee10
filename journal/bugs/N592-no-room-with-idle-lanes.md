# N592: A slow Quay can refuse withdrawals for want of room where the audit sees no cause

Status: open
Tests: none that is sure to fail; `committee_turns_over` failed in one run of three

## How it shows

At 1873b824 the audit counted nine withdrawals that were "told of no room, with the lanes idle", against promise 3. Three other clusters shared the machine. For its first 30 Keelchain blocks, with one sequencer dead,
Quay made about 4 blocks to each, where it later made 14, and a confirmation took up to 9.8 s.
The guide to running a node met the same refusal once, just after a handover. It [now tries again](../changed-tests.md#changed-after-the-reviews), which may hide this bug.

## Cause

Not traced. Quay has no room while `is_lagging`, and the audit works out that lag for itself. Quay now [learns up to four Keelchain blocks at once](../one-budget.md), so the two may no longer agree.
