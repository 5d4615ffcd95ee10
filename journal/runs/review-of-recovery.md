# An independent review of recovery

It tried to steal and freeze coins by resuming after a deep reorg, by refounding, and by the recovery leaves. Resuming and the leaves held. Refounding had nine faults, of which six needed no fork. Seven are fixed.
*World* is a test in one process. *By hand* is 4 sequencers and 2 operators as real processes, on a shared machine. Nothing ran with 12 and 40. *Read* means reasoned, and not run.

## What was tried

| trust row | attempt | how | verdict |
| --- | --- | --- | --- |
| 39 operators and 3 sequencers | Spend by a recovery leaf, or `move` a sequencer or an operator short | by hand, read | Refused |
| | Use one deed's signatures for another | by hand | Refused |
| | Report a false reburial, or block a true one | world | Fails, up to one short of a quorum |
| | Hold a Redeem back until the halt | world | **Took a lot**: [N810](../bugs/N810-a-dear-redeem-after-the-halt.md) |
| | Only pretend to stop | by hand | **Paid twice**: [N811](../bugs/N811-a-halt-that-cheats-can-undo.md) |
| | Seat operators as the new sequencers | by hand | **Unseen by those who sign**: [N812](../bugs/N812-the-deed-hides-its-seats.md) |
| | Close the books before the vault has moved | by hand | **`--abandon` allowed it**: [N813](../bugs/N813-abandon-has-no-limit.md) |
| | Hold a Sweep back until it is overdue | world | **Froze its deposit**: [N815](../bugs/N815-refounding-forgets-overdue-sweeps.md) |
| A lender | Keep an advance and the deposit | read | The mint goes to the lender. It loses a refunded one, as its row says. |
| 4 down, or 4 to 8 keys lost | Refound without the seal, under load | by hand | Works |
| 6 to 8 cheat | Take a lot on the abandoned side | world | **Repaid twice**: [N816](../bugs/N816-another-sides-take-goes-free.md), and [N817](../bugs/N817-another-sides-own-lot.md), which is open |
| | Front a double spend there, beside an honest Claim | world | **Took that operator's coins**: [N818](../bugs/N818-a-claim-on-the-other-side.md), open |
| | Use the leaves | existing worlds | Fails while one operator refuses |
| | Resume on a false branch | read | Needs an honest sequencer's report |
| 4 and 27 cheat | Move a lot | read | They can spend only stake outputs |
| 9 cheat | Blind operators by a false reburial | read | It stops their fronting and claims, and no Veto waits on it |
| 9 and an operator, or all 40 | | read | They could already rob the vault |
| A reorg of 6 | Have a Release or a donation count twice, or its operator ejected | world | Each counts once, and the Take follows |

## The runbook, with the command-line wallet

**With the seal, before the fixes.** Balances carried over to the unit, withdrawals were paid, and `wallet refund` with the old `network.json` returned a deposit made after the halt. A wallet with the old file refused the new nodes.
An `--id` paid again: [N814](../bugs/N814-an-id-pays-again.md).

**Without it, after the fixes.** Six wallets paid and withdrew in a loop until every sequencer was killed. They had been told of 322 transfers and 32 withdrawals. On the new bridge each payee had exactly its transfers, and each withdrawal was paid and charged once.
Operators alone served the last state. A sequencer that came back could make no block.

## Read, and not run

- Any operator can make the members give `--abandon 0`. That also ends the wait for Refunds, so they should first wait until `show` lists no honest user's deposit.
- A lost Sweep whose deposit was lost too is not waited for, though anyone could have both mined after the cut-off.
- `ceremony state` hears only nodes that run, and a stopped one may hold a later block. The runbook now says to ask each.

## The changed tests

| test | verdict |
| --- | --- |
| `nor_does_a_side_that_has_two_thirds_of_the_operators` | Stricter: the same body must now pass. |
| `recovery_takes_4_sequencers_and_every_operator_…` | Stricter where a lot moves. Stake outputs still show exactly 27 signatures, none of which can be left out. |
| `after_a_deep_reorg_every_signer_raises_an_alarm_…` | As strict: the same depth of 6 and the same assertions. It is now the one of the eight that tests the least depth. |
| The six that reorg past the founding, and the browser's | The same assertions, on a deeper reorg. Alone they would miss an alarm that came only for very deep ones. The test above, and `recovery::resuming`, catch that for sequencers and operators. No longer shown at depth 6 to 12: the refusal to seal, and what relays, watchers, `doctor`, `status` and wallets say. `recovery::stopped` has since restored that at depth 6, but for the wallets' words, and `nothing_is_signed_while_behind_or_after_a_deep_reorg` has the seal. |

One new test, `another_sides_deposits_payouts_and_takes_count_once`, passed because two errors cancelled. See N816.
