# Settling a claim without script arithmetic

## The problem

An operator says "I paid withdrawals worth this lot". Keelchain has to end up giving it the lot if that is true, and
not if it is false. Its scripts check signatures, hashlocks and timelocks, and nothing else. Bridges of the BitVM
family settle this with a SNARK of the side ledger, which Keelchain can't check.

Figures are marked *measured* (here, with `testkit`'s examples `size_table` and `signing_cost`), *read* (in the source named, looked up for this
entry), *derived* (arithmetic on those), or *survey* (from the project's first survey of the family's code, not checked again).

## Options

| way | the dispute on Keelchain | off Keelchain | why not |
| --- | --- | --- | --- |
| BitVM2: run a piece of a Groth16 verifier in script | A verifier of about 1.2 GB of script, cut into chunks (*read*: Alpen Labs, "State of SNARK verification with BitVM2"). One trial dispute cost over $14,000 in fees (*read*: the BABE paper's abstract). | a prover | It needs arithmetic opcodes. |
| BitVM3: a garbled verifier, whose "false" label opens a hashlock | about 25 kvB to commit to a proof (*survey*) | 42 GiB a circuit (*read*: the BABE abstract); 11.2 billion gates and 5 min 50 s to garble one (*read*: the README of `garbled-snark-verifier`). Keeping 7 of 181 copies (*survey*) from each of 39 others is 11 TiB a node (*derived*). | It fits the script, but not the nodes. |
| BABE: witness encryption with a small garbled circuit | like BitVM3 | 22 MiB a copy (*read*, second-hand), for one named challenger: 6 GiB a node (*derived*, 7 × 39 copies) | "Anyone can challenge" is lost. |
| A federation, as in sBTC, tBTC and Liquid | none | none | A majority moves the vault at will; one honest operator counts for nothing. |
| Any objection kills a claim | 149 vB (*measured*) | none | One cheat can stop the honest operator from ever being repaid. |
| **A seal on the answer, spending receipts** | **154 vB to claim, then 411 to release or 139 to challenge** (*measured*) | 123 signatures and 25 ms a signer for a deposit (*measured*) | It trusts Quay to be safe. |

The signatures signed ahead for one deposit at 40 operators are 6,680 in Strata and 38,240 in Clementine (*survey*).
Both take only deposits of exactly 10 BTC.

The storage argument is weakening. A later technique, Duty-Free Bits, claims 500 KiB for a BABE copy (*read*, in an
announcement only), which would be 133 MiB a node (*derived*). Two arguments remain. Every SNARK route first needs a
proof of Quay's execution. And even that would prove only that a quorum of sequencers confirmed a history, because Quay
is not ordered by Keelchain: sequencers who fork it can prove both forks.

Block space also decides. A block holds 7,194 Challenges, but 40 commitments of 25 kvB (*derived*). The brief
demands that challenges land when many operators lie at once.

## The choice

Turn the burden around. Nobody proves that a claim is false; a claim dies unless it is answered.

1. A Claim makes a gate and a ticket. The Take needs the gate; the Challenge needs both.
2. The only other way to spend the ticket is with the seal, 9 of 12 sequencers. So "Quay agrees" becomes "the ticket is
   gone", and "Quay did not agree in time" becomes a timelock.
3. Quay seals a Release only if it spends receipts worth the lot. A receipt is an output of a Payout, so Keelchain's own
   rule that inputs must exist checks that the payouts are on this branch. The sum is the one piece of arithmetic, and Quay
   does it. That is also why amounts are free.
4. The Challenge is fixed, signed ahead and paid by the stake. A watcher needs no key and no coins, and it can't
   hurt an honest claim, whose ticket is spent.

## What it costs

"One honest operator" holds only while Quay is safe. Sequencers who can seal, or fork Quay, and one operator can rob the vault
together. No arrangement of signatures avoids this. An honest operator objecting to a captured Quay and a cheat objecting to an
honest Quay put the same witnesses on Keelchain, so a rule that heeds the first heeds the second. `veto_operators` lets
a deployment choose its side; it is off by default.

The seal is about 240 vbytes more than a plain signature (*measured*: a Void is 354 vB, where one key would make it 111). It
lives in `graph/src/seal.rs`, and the rest of the crate asks it only for a script fragment, a stack and a size. A
threshold signature, or one day a proof, would replace that file.

It also assumes that nobody outbids the Challenges for a whole window. I first took that to be absurdly expensive, at 7.2
times the lot for each block. That is true of one lot. But a full block shuts out every Challenge at once, so the price is shared, and
breaks even near 950 lots, I then thought. That was wrong too. Nobody needs to fill a block: a miner who leaves a Challenge out gives up one stake, and a
mempool's floor keeps it out of empty blocks. Against stakes alone, a theft pays at **one** lot ([late Challenges](late-challenges.md)).
Operators who bump with their own coins are therefore part of the defence, and not a convenience.
