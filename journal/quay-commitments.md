# Quay commitments

## The problem

Sequencers that all come back on [old images of their disks](old-images.md) see just what a power cut would show them. If no node with a later block answers, only Keelchain can tell, and a transfer leaves no trace there.
So Quay dropped any number of confirmed blocks with no alarm ([N422](bugs/N422-images-of-disks-drop-blocks.md)).

It dropped deposits too. A comeback read every Keelchain block of the outage, and looked for a transaction that only a later block could have allowed. But a Sweep by the key path of an address that the old state lacks is one signature by an unknown key, and a stranger can copy all the rest.
The argument that this search found all that could be found was refuted three times: by [TR1](bugs/TR1-traces-that-did-not-count.md), [TS1](bugs/TS1-sweeps-that-a-comeback-ignores.md) and [TY4](bugs/TY4-known-terms-under-a-new-roster.md).

Nothing can end the loss, since a transfer is confirmed in under a second. It can only be bounded, by making Quay leave a trace.

## The design

A **Quay commitment** is a sealed transaction of 409 vbytes. It spends a lane's baton, makes the next baton under the same seal, and names a Quay block's height and digest in an `OP_RETURN`.
Other systems call this anchoring or checkpointing, but both words have another meaning here.

**The comparison is one question: does anything that my state didn't approve spend an output that it watches?** Every state watches every baton, and the output of each commitment that it has approved. So a state from before a commitment finds it, or one of its ancestors, with no reading of blocks.
The block that approves a commitment names its parent, since it can't name itself. No older state knows the txid, so the commitment covers the approving block too.

| event | commitment |
| --- | --- |
| A user's request, a mint, or a deposit is listed | At once if none is unmined. Otherwise with the next Keelchain block |
| More sequencers than can cheat report a start | At once, replacing the unmined one |
| A Sweep is planned for a deposit that was listed after the newest one | At once, replacing it, up to 8 times a Keelchain block |
| The unmined one pays under 80% of what a new one would | It is replaced with the next Keelchain block |
| Members' duties, Keelchain's blocks, commitments themselves | None |

It bids 150% of the going rate, and a tenth over any Sweep that is being signed. It may cost a quarter of its baton.

**A deposit waits for nothing to be mined.** Its plan and its commitment are approved in the same Quay block. The coordinator gathers the seal while the graphs are signed, which takes one round against their four, and sends the commitment before the Sweep.
Then an old state either lacks the commitment, or lists the deposit and so notices its Sweep, or has the graphs too and mints for it. If the commitment has not been sent by the time that the Sweep is signed, and half a second has passed, the Sweep goes ahead: cheats must gain no way to stop deposits.

**Commitments borrow a lane.** They take the highest idle lane, which takes no batch until they are buried. Once its baton is under half full they move on, and an operator refills it like any other. After a replacement they move to a lane under the new seal.
A lane is lent only while more than 95 others are ready, since the admission of withdrawals counts on those.

**Quay adopts a commitment that it never approved**, once that is buried. It must keep the baton under the same seal, outside the escape lane, or it is a rogue seal as before. A batch in that lane loses its offers and gets new ones.
Sequencers whose owners didn't consent raise `quay_forked`. Operators look past commitments for the first other spend.

**A restart is recorded** by each sequencer, as the height and time of the first block that was made after it started. Quay keeps 32 for each seat. An index that holds an older block at that height or above has dropped blocks ([TC5](bugs/TC5-resynced-indexer-keeps-the-lost-side.md)).

## Attacks, on paper

| who | tries | result |
| --- | --- | --- |
| A stranger | Spends or pins it | Its only spendable output needs the seal, and it has no fee output |
| A stranger | Copies its form | Only a spend of a baton counts |
| A stranger | Sends a free request in every block | One commitment a block, as on a busy bridge. Operators pay 0.009 coin a day at the normal rate |
| A stranger | Opens addresses late, to force replacements | Eight a block, each 1 unit a vbyte dearer. A later deposit's Sweep then goes a block ahead of its commitment |
| A cheating sequencer | Doesn't send it, or withholds its share | Every sequencer checks its own mempool, and any 9 seal it |
| A cheating sequencer | Reports restarts all day | It takes four to cause a commitment, and to make an index disown itself. It pushes out only its own reports |
| A cheating coordinator | Sends the Sweep first | The others send the commitment within about a second |
| A cheat with a miner | Has an older rival mined | Quay knows every rival, sees that later blocks are uncovered, and commits again. The bound grows by a block each time |
| A cheat | Keeps a commitment of dropped blocks, and has it mined later | It is true evidence. Quay adopts it, and a batch in its lane waits 6 blocks more |
| A reorg | Takes commitments | The next replaces the whole chain, and pays for all that it evicts |
| A reorg of 6 or more | Takes a buried one for good, as by mining its rival | As with a Void, the bridge must be refounded. That risk is new for a bridge that has only transfers |
| A fork | Both sides commit | Each adopts the other's, and its sequencers raise `quay_forked`. So a quiet fork now shows. A Payout behind an adopted commitment is a rogue seal at the same height as before |
| A captured Quay | Hides a theft of a baton in this form | It could always spend batons by a Void. A commitment has no input or output of the vault, and operators still stop at the next other spend |

## Options

| option | why not |
| --- | --- |
| Stamp Sweeps with Quay's height | An old state can't verify a Sweep of an unknown address, so any stranger could write the stamp |
| A chain of its own, with its own baton | Stored bridges have none. Making and refilling it takes a spend of a lane's baton, which an older state would have to take for a rogue seal |
| An empty batch with a Void | Operators would offer to pay it, and the backlog, the pace and the alerts would count it. Each would need an exception |
| The escape lane | It has no refills, and must not wait for operators |
| Let a Payout stand in for a commitment | It would save all of the bytes in any block that has a Payout. But an operator chooses when to send it, and after a loss it forces a refounding. It is the first thing to try if a young bridge needs the bytes |
| A FROST seal | About 150 vbytes, but two rounds with nine named signers |
| Plan a deposit only once a commitment is mined | Every new address would wait 8 blocks, not 7 |
| Have a Sweep's signers check the mempool | 40 more calls and the relay's delay in every plan, to stop a cheat whom the other sequencers overtake in a second |
| Commit after any pause | An idle Quay pauses before most requests |
| Adopt only after consent is recorded | A loss that a lagging Keelchain node hid would force a refounding for one transfer |
| Remove the mark, or the wait for an operator | They still guard the blocks since the newest commitment |

## Measured

Each figure is from one run, on a machine that compilers overloaded several times. So the bytes can be trusted, and the waits can't.

| scenario | commitments | their vbytes a crossing | all vbytes a crossing | limit |
| --- | ---: | ---: | ---: | ---: |
| `quiet-hour`, 3,596 crossings | 31 | 3.5 | 159.1 | 165 |
| A hundredth of the peak, 761 crossings | 61 | 33 | 376 | |
| The peak, derived | one a block | 0.3 | | 110 |

So on a young bridge the commitments cost about as much as one Payout a block. Letting Payouts stand in for them is the way to save that.

With 12 sequencers, 8 operators and 100 deposits a block, the coordinator's try at the commitment ended before the Sweep was signed in all 43 plans: after 76 ms against 613, by the medians. So no Sweep waited for one.
The slowest 1% of deposits took 8 blocks in `quiet-hour`, against its limit of 7, while starved sequencers accused each other of missing heartbeats. A run of the peak was starved too. **Neither has been repeated on idle cores.**

## Wrong guesses

- The coordinator first gave up on the commitment after half a second, even if the signing took longer. In that run 6 of the 43 tries failed or were given up so. A try now lasts as long as the signing does.
- We thought that holding back would be enough to save a deposit. But if no copy of a block is left, no state has a first deposit's address, and a refounding can't tell whose it is. Its owner must open the address again first, and the runbook says so.
- Three tests of the wait for an operator began to hold back for the commitment to the bridge's first start instead. They now empty the mempool, so that they still test that wait.

## What is left

- **The blocks since the newest commitment that the sequencers' Keelchain nodes hold.** That is up to one Keelchain block's worth of transfers. It is more while `commitment_stuck` is raised, or if those nodes are as old as the images.
- **A Sweep that is on Keelchain without its commitment**, if the images lack its deposit.
- **A commitment restores nothing.** If every copy of the blocks is gone, consent loses their transfers. Their deposits are saved by a refounding, once their owners have opened the addresses again.
- **A bridge with 96 lanes or fewer makes none.** One that was founded with 32 has enough after two rounds of openings, which is about 14 blocks.
