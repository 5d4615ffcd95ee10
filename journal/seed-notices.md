# Notice of seeds

[One small stake](one-small-stake.md) has replaced this design.

## The problem

A lot's graph names one seed of each operator, and an operator that has none left is left out for good. Quay asked only
that *some* signer had seeds, and took that signer's word. So a cheat could register an imaginary tree and deposit more
lots than the honest operator had in stock, which was as few as 8. Those lots were the cheats' alone to claim, or to freeze.
[The security review](security-review.md) found it (number 7), and its test showed it: of a deposit of 16 lots, against a stock of 14,
two were closed to the honest operator.

Quay can't tell an honest operator that is short from a cheat that stays short on purpose. Any rule that reads one
operator's stock and waits hands that operator a brake.

## The options

| option | why, or why not |
| --- | --- |
| Wait until every operator has a seed | Run, as `scripts/bugs/wait-for-every-seed.patch`. One operator with no seeds stops the peak in its first block, and the deposits time out. |
| The same, for 12 blocks at most | The review's cure. One cheat then adds 12 blocks to every deposit, so the slowest 1% wait 20 where the limit is 8 (derived). |
| Let each operator hold the queue only so often | Not built. With 39 cheats taking turns at 12 blocks each, "so often" must be under once in 468 blocks just to leave a gap (derived). And two bursts in that time would beat the honest operator. |
| Stock for any burst | Not built. All 21 million coins in lots of 90 take 117,000 coins of seeds from each operator (derived). |
| Add an operator to a lot later | That needs the lot's signers again, and one cheat among them refuses. It is good as a repair, and no defence. |
| Name one seed in many lots | Not built. The operator could claim only one of them. |
| **Quay announces the stock to hold, and waits only for lots beyond what it announced** | The rule reads the demand, which is the same for all. An operator's own shortness can hold back nothing that an honest one could have been ready for. |

## The rule

With each Keelchain block Quay gives a *notice* for each size of seed: a reserve, plus the seeds for any deposits that are waiting.
Each lot that is made counts against every earlier notice. A pool is planned if

- every sitting operator has seeds for it, or
- what is left of the notice of 18 blocks ago covers it.

Otherwise it sits out that block and is counted in that block's notice. Other pools go past it. An operator that answers each
notice within 18 blocks therefore has a seed whenever Quay would leave it out for lacking one.

**18 blocks** is three burials. A root is mined in 1 or 2 blocks and buried in 5 more, and the deepest reorg can add 5. That
leaves 6 for a restart or a jump in fees. The tests' deposits are planned for 36 blocks, so half of that is left after a wait.

**The reserve** is twice the most lots made in any 18 blocks, and at least `seed_stock_min`, 48. The peak makes two large lots a
block, which is 36 in a notice period, so it can start from nothing and never wait. That costs each operator 29 coins of idle
seeds over all four sizes, and up to twice that just after it buys (derived). The reserve halves only after `history_blocks`.

## What it does

These are scripted runs of the real state machine and, where noted, of the real operator. One cheat has imaginary seeds, and two never restock.

| | with no wait | now |
| --- | ---: | ---: |
| Lots closed to the honest operator, of a deposit of 16 | 2 | 0 |
| Blocks that this deposit waits | 0 | 18, or until all have restocked |
| Blocks that a later, ordinary deposit waits behind it | | 0 |
| Blocks that a second and third such deposit wait, 36 blocks apart | 0 | 0 |
| Deposits that wait, of 20,000 in 40 blocks at the peak from a standing start | 0 | 0 |
| The real operator with 1,000 coins, against 300 lots, a 5-deep reorg and a restart | left out | in all 300, with over 750 coins left |

```
cargo test --release -p quay-state --test bridge bursts
cargo test --release -p operator --test operator seeds
cargo test --release -p simulation --test simulation burst
```

Simulated seeds 0 to 11,999 then passed. Quay held a deposit in 1,537 of them, and a cheat imagined seeds in 1,127. `claim-storm`,
`handoff-reorgs`, `bad-week` and `lights-out` each passed once on real processes, on a quiet 8-core machine. Their operators start with over 2,000 seeds
of each size, so those runs show only that the rule costs nothing while nobody is short.

## What remains possible

Since [the Redeem](redeem.md), a lot that leaves an operator out is frozen only with the veto on.

1. **An honest operator that doesn't meet a notice in 18 blocks is left out** of the lots beyond its stock
   (`an_operator_that_does_not_heed_a_notice_is_left_out`). If it is the only honest one, cheats can freeze those lots as before. That takes one of:
   - *Too few coins.* It lets unused seeds of one size tie up a quarter of its coins at most. With 1,200 coins that is nearly 600 large seeds. Beating
     them takes 300,000 coins deposited in full lots, or 53,000 in lots of 89, which each need a pool of their own (derived).
   - *Being away*, or unable to get a payment mined, for more than about 10 of the 18 blocks.
   - *A halt of Quay.* Notices age by the blocks that Quay learns of, and after a halt it learns of many at once. A burst mined in a halt of over
     10 blocks gets less real notice than an operator needs. Three sequencers can't halt Quay.
   - *Being new.* An operator has had its notice only 18 blocks after it first runs.
2. **A burst that uses up the reserve delays others of its size** by up to 18 blocks, if some operator has run out as well. The first takes 48 lots, which is
   4,300 coins or more for the largest size, and far less for the small ones that quiet hours use (derived). Each further one must be twice the last, until the reserve halves.
   Honest traffic that more than doubles past the reserve within 18 blocks waits in the same way. So does any deposit in a new bridge's first 18 blocks,
   while an operator has no seeds.
3. **A burst ties up operators' coins in seeds**, up to that quarter, until later lots use them.

## Wrong guesses

- I began with a clock for each operator: wait for it unless it has been short for too long. But an honest operator in a long burst is short
  the whole time, just as a cheat is. Only the demand tells them apart.
- My first reserve followed the last 18 blocks and no more. A cheat could then repeat one burst every 36 blocks. Seeds that are bought stay bought,
  so remembering the record costs operators little.
- I expected a restart to be harmless, since a root's value gives away its tree. But a root that a reorg had put back in the mempool was in no block, and the
  operator bought it again: 384 coins where 192 would do. It now waits two blocks for a payment that it has forgotten.
