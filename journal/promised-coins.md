# Keeping the coins that a deadline was confirmed on

## The problem

Quay confirms a deadline only if [operators' reported coins](quotes.md#a-deadline-only-where-the-coins-are) can meet it. The simulation found two ways in which those coins were gone, with no fault and no cheat, in 4 of 1,500 seeds of `--hard-times --reporting`:
[MY1](bugs/MY1-a-mined-part-leaves-its-coins-promised.md) and [MY2](bugs/MY2-two-withdrawals-get-the-last-coins.md). We then asked of every way that coins leave a wallet when Quay learns of it, and found four more.

| coins go to | what was wrong | now |
| --- | --- | --- |
| A mined part of a batch | They were neither owed nor spent until the next report | Each mined Payout takes off what it pays |
| A batch with no deadline | Its offer could land just after a promise | Quay refuses that offer |
| A late batch | The same | The same |
| Either, just before a request in the same Quay block | Wallets were counted only as a block closed | The offer is taken off at once |
| Either, by a split | A split filled the operator's wallet with them | It takes only what is spare |
| A split batch whose youngest withdrawal has no deadline | The batch wasn't owed, though older ones in it were in time | It is owed if any is in time |

## Who gives way

| option | why, or why not (reasoned) |
| --- | --- |
| Count such batches as owed | A flood with no deadline would take everyone's room. |
| The operator keeps coins back | It did, for batches that it saw. It can't for a promise that is made while its offer is on the way, and it kept nothing for one that also counts on a Take. |
| The operator signs only once its offer is approved | Its coins are locked to the batch by then, and each such Payout takes another round trip. |
| The offer names the last withdrawal that it saw | Any traffic would then refuse it. |
| **Quay refuses an offer that leaves no wallet for the largest withdrawal that is owed** | Chosen. It is the test that admitted that withdrawal, so the later of the two requests gives way. |

The limit is one number, `payable_max`. The operator reads it from the same state, so it is refused only in the race, and pays a part where the whole is too much.

## Attacks on the refusal

A rule that refuses honest Payouts can be turned against them, so it has these bounds. Each but the last has a test in `operator/tests/operator/promised_coins.rs`.

- **A liar has a withdrawal admitted that nobody can afford.** An operator whose coins could not pay the largest is never refused, since the promise doesn't rest on them.
- **Late batches hold every lane.** Keeping coins for the queue would then keep it from the lanes, so those batches may be paid. So may one that has another behind it in its lane. A flood with no deadline gets half of the lanes at most, and so can't bring this about.
- **A bribe makes an operator raise its fee.** What it has already offered for a batch is always allowed again.
- **A flood with no deadline.** It is never owed, and an offer for it counts against the offerer alone.
- **A liar reports nothing, and keeps withdrawals owed.** The honest operator's coins are then kept for those, and it is assigned its share of them and paid for it. A batch with any withdrawal in time is never refused.

## What is left

A report names its block by height. If a reorg mines a Payout at or below that height, which the old branch had left out, its coins count until the next report, about a round trip later (reasoned). Quay keeps only the hash of its tip, so it can't tell which branch a report is of.
Lowering every report's height at a reorg would take Payouts off twice, and refuse deadlines for up to 6 blocks after each.

## What holds down the share that gets a deadline

`overtaken` asks for 7 parts of 250 coins a block. Each of eight wallets of 3,000 pays 11, since fees take a little, and a coin goes round in about 14 blocks. So they pay 6.3 a block, or 90% (derived).
Seed 9202, which had 72% [on a starved machine](bugs/MU2-late-on-a-starved-machine.md), had 704 of 770 with these rules, or 91%, and none late. That was one run of a development build, in which Quay confirmed in 0.5 s at the 99th percentile. Operators had fronted 20,700 of their 24,000 coins on average.

So coins set the share, and Quay's rule costs next to nothing. A coin needs several confirmations to go round, and where each takes a block or more, refusing more is the true answer (reasoned).
Counting Takes a block further ahead would admit six more in a whole run, and that run's longest wait was already 9. We changed nothing for it.

The same build missed a limit in two other scenarios, with no promise broken. It had 10 cores, which `thin-capital` shared with that run, and Quay's median confirmation took 2 s. `bank-run-one-honest` accepted 53,196 withdrawals against 140,400, and paid all within 7 blocks. `thin-capital`, cut to 75 blocks, paid all within 8, but its 99th percentile was 6 against 3.
We take both for want of CPU. The old rules were not played in that build, so these runs don't show it.
