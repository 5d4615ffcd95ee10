# N195: `operator drain` reports coins as sent that Keelchain can still drop

Component: operating and upgrading
Status: fixed
Tests: `what_drain_reports_as_sent_outlasts_a_restart_of_keelchain`, `what_cash_reports_as_cashed_outlasts_a_restart_of_keelchain`

## How it showed

A search for siblings of [N194](N194-dropped-profit.md). If Keelchain restarted before the next block, the coins stayed with the old key, and an owner who had destroyed the key had lost them. `operator cash` ended in the same way.

## Cause

The commands ended once the mempool had their transactions.

## Fix

Both wait until their transactions are buried, and report only what is (`cli/burial.rs`). `drain` signs afresh whenever one is dropped or waits under the going rate, so coins that the key's node spends meanwhile don't fail it.
`cash` sends the same Cash again, since another would need Quay's approval, and says so if a rival has taken its inputs.

Of the other commands that say "sent" or "paid", the ceremony's waits for burial, and those on Quay for a block, which is final. The wallet keeps its Keelchain payments until they are buried ([N148](N148-two-commands-one-txid.md)), and `broadcast` now says, as `pay` does, that one waits for a block.

## Cost

Each takes six blocks. With no node to raise its fee, a Cash that fees have overtaken keeps `cash` waiting. `--no-wait` ends at once, and says that the transaction can still be undone.
A command that is killed leaves no note, so the next reports only what it moves itself.

## Review

An independent tester ran `drain` and `cash` on real processes through a restart of Keelchain, a spike in fees and a reorg, and killed and reran `cash`. No coin was lost and no report was false. A reorg that barred the txid ended `cash` and its rerun in 2 runs of 2, and `drain` in 1 of 2. Dust at the key's receipt script kept `drain` from raising its fee until a spike was over, in 2 of 2.
