# Old images of disks, and power cuts

## The problem

[A mark](original-folders.md) tells a sequencer's own folder from a copy. An image of the whole disk keeps the mark. So if a quorum came back on old images while every holder of later blocks was down,
Quay went on without those blocks, and with no alarm ([N422](bugs/N422-images-of-disks-drop-blocks.md)).

## What can't be had

Take a set *S* of nodes, and a moment *t*. In one run the power fails at *t*, *S* comes back at a later time *u*, and nobody else ever does. In the other, images of *S* are taken at *t*, Quay confirms one transfer,
everything stops, and *S* comes back on its images at *u*.

At *u* each node of *S* has the same disk and clock in both runs. It sees the same Keelchain, since a transfer leaves no trace there. It hears only from *S*. So *S* does the same in both: it resumes unaided in the first only if it drops the transfer in the second.
All that a rule can choose is which sets may resume unaided. The argument assumes that a machine has no lasting memory but its disk.

## Options

| sets that resume unaided | |
| --- | --- |
| Any quorum of sequencers | The old rule |
| All sequencers | Restoring all of them is the likeliest mistake, and one cheat could stop every comeback |
| A quorum, and all or most operators | Only one operator is sure to be honest and live. The rest could stop every comeback, and with it every reclaim |
| **A quorum, and one operator that was following** | Built. It is the least that could know of a later block. The first trust row guarantees it, unless the honest operator was itself down or lagging when the sequencers stopped |

| other evidence | why not |
| --- | --- |
| Sealed spends on Keelchain that the old state lacks | It shows no transfer, which is what both tests lost. So it is used as well, and not instead: see below |
| A note in the machine's memory, which no image holds | It would spare a restart of the processes alone from waiting. But it vouches falsely for a machine whose key has run elsewhere meanwhile |
| A TPM's counter | Most virtual machines put it in the image |

## The rule

[The guide](../docs/operating/sequencer.md#after-most-have-restarted) lists who must answer. The code is `Members::is_enough`.

- **Peers that are caught up** have not restarted with this node, or have passed the rule themselves. So a restart of up to five of 12 needs no operator.
- **An operator that stopped long before the sequencers** knows nothing of the end, as in [N146](bugs/N146-stale-operator-ends-the-wait.md). It counts only once all operators and all sequencers have answered, and nobody is left to ask.
- **A new bridge** may start before any operator does. It then needs all of its sequencers, so that a quorum can't [begin again](bugs/U25-first-start-again.md) behind the back of the rest.
- No timer ends the wait. No consent overrides a block that anyone has proved.

## Keelchain as a witness

**This search has given way to [Quay commitments](quay-commitments.md).** A comeback still asks what spends the outputs that its state knows, by the rows below. It no longer reads blocks, or looks for outputs that the state lacks. This section and the next two record what was tried.

Unless enough peers are running, a sequencer also reads Keelchain from its buried block on, and asks what spends its watched outputs in the mempool (`Traces`). It looks for a transaction that its state lacks, and that nobody could have made without a later block.
Going on would pay a balance out twice, strand a deposit, or eject an honest operator. So it waits for the block, or for consent.

The rule is that a transaction counts if an honest member must have signed it, and no block up to the state let it be signed.

**Who must have signed** follows from the path that an input takes.

| path | needs an honest signer if |
| --- | --- |
| A leaf that ends in a seal, in script or by a FROST key | A quorum of that seal is more than the cheats and its replaced sequencers together. The witness shows the leaf, so the state needn't know the output |
| A deposit's key path | The address has every operator of the present roster, or of some lot's. The state must know the address, since the witness shows nothing |
| A lot's key path | Takes need the seal, as they do outside tests |

**That the state didn't allow it** is known in two ways. For an output that it watches, it remembers all that it has approved. For any other, plans and lots are numbered in order, and a txid commits to its plan or lot, or to a parent that does. A number that the state hasn't reached can't be one that it has forgotten.

| transaction | counts | why |
| --- | --- | --- |
| A Payout, a Void, or a spend of an escape output | yes | Only a seal spends those |
| A Sweep or a migration with one input on such a path | yes | Even of a plan that the state has, unless it has the graphs too |
| A Take, a Redeem, an Escape or an Unsweep of a lot, unless the state has released that claim or begun that Escape | yes | It needs the seal, or all of the lot's signers |
| A Release, even of a claim that the state has approved another for | yes | The connector's only leaf is the seal's |
| Quay's own Claim, for an Escape that the state has not begun | yes | It needs the seal |
| One of Quay's Branches alone | no | It has no number, and may have been sealed for an Escape that the state has forgotten |
| A Claim alone, a Merge or a Cash | no | One cheating operator can make each with no block |
| A Sweep with no input on such a path | no | Cheats may hold all of its keys. Or its addresses are unknown, and a stranger can stamp a payment to a lot's script in the same way |

The first version looked only at batons, so it missed a deposit that was swept after the images. The second [missed more](bugs/TR1-traces-that-did-not-count.md), and [so did the third](bugs/TS1-sweeps-that-a-comeback-ignores.md): each was a list of cases. A Keelchain node that is as old as the images shows nothing.
The cost is that such a comeback also waits for seven sequencers' Keelchain nodes, and for them to send every block of the outage.

## What is left can't be told from a power cut

Blocks are still dropped only if all of these hold.

1. No node that answers shows a later block.
2. Those that answer are a quorum on folders with true marks, and either an operator that is level with them, or every member.
3. Their Keelchain nodes show no transaction that their state lacks, and that the table counts.

[N422](bugs/N422-images-of-disks-drop-blocks.md) had three narrow cases that a costlier search could tell. Take any other such run, and build a second. The power fails at the moment of the images, and no later block is ever made. Each member that answered comes back on its own disk, having stopped where its answer says. Everyone else stays down.
Whatever Keelchain shows of the table's other rows is made or sent by cheats and strangers, as it can be inside the first trust row. A lagging Keelchain node lags in both. Every sequencer now has the same disk, clock, answers and chain in both runs, so it does the same in both.

The second run has a quorum, and an operator that is live, or all members. Promises 9, 16 and 44 demand that it resumes unaided. So a rule that saves the blocks in the first breaks those in the second, and since an operator that answers falsely looks like one that stopped, it does so after every power cut.
Asking for consent after every power cut is the only other rule. We didn't choose it: an owner who didn't notice a restore would consent as readily, and the ordinary outage would then need seven people.

## Attempts to refute the argument

A second reader tried these against it, and against [TD1](bugs/TD1-operators-stopped-first.md)'s. Both stand.

| idea | why it fails |
| --- | --- |
| Make every block leave a trace on Keelchain | A transfer is confirmed in under a second, and only a mined trace lasts. [One trace for each Keelchain block](quay-commitments.md) bounds the loss, though |
| Make every comeback leave one, or mark a clean stop | Images can be taken of running nodes, and an image of a stopped one holds the mark |
| Wait for most operators, so that any two comebacks share one | That one may lie, or be on an image too |
| Ask clients | Anyone can already show a header, but nobody can be waited for |

## A holder that turns up later

A follower raises `quay_forked` when the next block doesn't follow its own. A sequencer that was far behind took a snapshot, which names no earlier block, and so joined the new chain in silence.
It now asks for the child of the block that it left, and raises the same alarm. Either needs some node to have kept that child, as sequencers do for 16 GiB of blocks. Headers commit to no older history, so nothing shows a fork beyond that.

## Cost

After a power cut of most sequencers, Quay stays halted while every operator that was following is away, until a quorum's owners consent. Transfers and reclaims wait with it. Before, it resumed in 2 s.
If no operator was following at the end, one absent member is enough for that: see [TD1](bugs/TD1-operators-stopped-first.md).

## Wrong guesses

The first version asked the replica at once whether an operator had run. But a sequencer flushes its replica lazily, and executes its last blocks again after a start. On images of a young bridge some sequencers so took it for new.
It also let the answers of all operators suffice, however little they held: see [TD3](bugs/TD3-empty-operators-pass-for-witnesses.md).
An independent test found the argument above sound, but refuted our claim that the first trust row always has an operator that was following.
The wider comparison with Keelchain made the same mistake: it let a state that lacked its last blocks agree. Its test then failed once under load, and it now waits for those blocks too.
