# Small credit

## The problem

Coins leave the vault only as whole lots. In an independent review an operator on a quiet bridge fronted one coin, and was still owed it 390 blocks later, since no lot was that small.
Nothing bounded the wait.

## Options

All reasoned.

| option | why, or why not |
| --- | --- |
| Roll a lot into two, one of them the size of the credit | It is the only way to repay the coin out of the vault. But every signer of the old lot must help, so it bounds nothing. Each new lot takes a seed from every operator, and any operator could order them: the harm that [rationing small lots](small-lots.md) ended. |
| The operator deposits that much, and claims the lot that it makes | It ends with the same balance on Quay as a Cash gives, for ten times the bytes and 41 seeds. |
| Cash it, and withdraw the balance at once | Another operator fronts that, and is then owed the coin. The debt would go round for ever, and pay two miners' fees each time. |
| **Cash it after a day** | Chosen. It needs no signer, lot or seed, and is one of the spends that [the rule for credit](credit.md) already has. |

## The bound

An operator whose credit pays for no lot cashes it once a receipt is `idle_credit_blocks` old: 144 by default. So **it has the coins on Quay 150 blocks after its Payout**, or 156 if a Merge was under way, and later by any blocks that the Cash waits to be mined.
A Merge passes on the age of its oldest receipt, or a trickle of Payouts would start the wait again and again. A claim does start it again, for the change.

The balance can be spent on Quay. `ferry operator withdraw` brings it back to the wallet, and is best left until there is a lot's worth, which the operator that pays it can then claim.

    cargo test --release -p operator --test operator credit::

## When it keeps the credit

Cashed credit never becomes a claim. If operators cashed without limit and nobody withdrew, their wallets would run dry with the vault untouched. So the bound doesn't hold:

- while the wallet has under 750 coins, a lot and a batch. Such an operator needs all of its credit to reach a lot;
- while the key's account on Quay holds a lot's worth, 500 coins, until its owner withdraws that;
- while it is saving for [a lot that never rolls](lots-that-never-roll.md);
- while the credit that is a day old is under 100 times the Cash's fee, which is 0.0017 coin at the normal rate.

`ferry operator cash` cashes it at any time. In the first two cases the operator has a lot cut instead.

## Cutting a lot

Cashing left a poor operator unpaid ([K29](bugs/K29-small-credit-waits.md)), and three tries at cashing more boldly each left it unable to earn a lot. So we went back to the first option above. Its first objection had gone, since a migration now needs only one operator and the seal.

An operator sends `CutLot` with its credit. That makes a migration due, which operators pay for in turn like any other. It spends the largest free lot, and its first new lots have the values that were asked for.

| rule | without it |
| --- | --- |
| One cut in 24 blocks, of one lot, for up to 7 operators in the order that they asked | 39 cheats, each with a coin of credit, could keep a small vault's lots migrating for ever, and so closed to claims and Escapes. |
| A new lot is its asker's alone until 18 blocks after its plan. Escapes may still take it | A cheat with as much credit takes it first, every time. A gathering could also swallow it. |
| An ask needs the credit, and lapses once that is spent | Asks would cost nothing. |
| A plan that loses a signer keeps its askers' places | Each cheat could spoil one, for 24 blocks each. |

Cheats that each ask for nearly a whole lot can make an honest operator wait 24 blocks for each of them, which is under a week for 39.

We first meant to let the asker's own migration fee be the request. But a fee that was paid for a gathering, and lost the race to it, would then cut a lot that nobody wanted. And each asker would hold a lot of its own.

An operator first asked only after a day. The simulation's hard times then failed: gathering had taken away the small lots that poor operators used to claim at once. So one that needs its coins back asks after 24 blocks.
If it has no float left, it pays for the migration out of its fee reserve.

An operator that can afford to still cashes, for 169 vbytes against about 1,700 (derived). Credit that is worth under 100 times a claim's fees, or 0.015 coin at the normal rate, waits for more.
