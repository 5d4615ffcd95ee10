# An operator's trust in Quay

**An operator fronts on Quay's certificate. It draws on the vault only on a state that it executed itself, or that another operator has attested to.** One state machine with no I/O decides which state that is (`crates/roles/operator/src/decide/trust/`), and the simulation runs it. Quay's part is in `bridge/attestation/`.

## The problem

Nine sequencers can certify any state. They must not be able to rob the vault through honest operators, and a lone honest operator must still be repaid after an outage or a lost disk. Five mechanisms had grown around that:

| mechanism | what it was for |
| --- | --- |
| [Attestations of signatures](attestations.md), with hedged requests | Saving 4 to 11% of an operator's CPU |
| [Vouching](vouching.md) from landmarks | Ending a quarantine |
| Inherited landmarks | Vouching for an old backup, after the voucher had lost its own disk |
| [The ration](unchecked-states.md) | Repaying an empty disk slowly, when nobody could vouch |
| Footholds, in the driver | Checking the facts of an absence |

They took 808 lines in five files, about 200 more in the driver, and three HTTP routes. The simulation ran none of them, so it couldn't judge [light operators](light-operators.md), who execute nothing.
A vouch also needed its signer to be running, so a lone honest operator that lost its disk was [not repaid](bugs/U35-nobody-to-vouch.md), and captors got [a lot a day](bugs/K45-empty-disk-trusts.md) through each empty disk.

## The design

**A foothold is the newest block that an operator trusts.** The genesis is the first. A full operator trusts its head when its own blocks link the foothold to the head, by their digests, and its own Keelchain node has borne out their facts.

**An attestation is only another foothold.** It signs a block's height and digest, the bridge log's hash, the roster and the buried Keelchain height. An operator whose blocks don't link takes Quay's newest attestation, checks it against its own chain of rosters, and goes on from that block as it would after a restart.
Quay keeps the attestation, so its signer needn't be running, and may be the same operator before it lost its disk.

A light operator can't move its foothold by executing. It trusts the state at the attested block, if its own bridge log has the attested hash there.

**A draw is signed only if the trusted state approves its txid.** That covers Claims with their Releases, Redeems, Merges and Cashes. Unsweeps, prompt Takes and migrations that one operator can sign alone are derived from the trusted state.
The vetoer reads the trusted state, or the genesis' rows until it has one, beside its mirror.

Two things wait for no attestation. A Release for a Claim that is already mined keeps the bond, and takes nothing from the vault. A sealed Take finishes a Claim that was signed on trusted state, and must go on while Quay is halted.

**Quay asks for one block at a time**, its *target*. A block is the target if it approves a draw, if an operator asks, if a sequencer reports a restart ([MX2](bugs/MX2-no-checkpoint-on-an-idle-bridge.md)), after 64 MiB of blocks, or at the first Keelchain block after any activity. An attestation is no activity.

**The rota.** Three operators are on duty for a week, skipping the unavailable. The next three step in after 3 Keelchain blocks without an attestation, or 1 GiB of blocks. The rest do from 6 blocks on, in groups that double with each block, or all at 4 GiB. [Those on duty are a third of the roster apart](bugs/MR1-every-operator-becomes-full.md#fix). One that was needed stays until others have attested in ten Keelchain blocks.
Everyone is full with the veto on, before the first attestation, and once more sequencers than can cheat vote for an upgrade. Those on duty [ask for the first as they start](execution-cost.md#every-run-began-with-40-full-operators).

## Where this differs from the first design

| first design | built | why |
| --- | --- | --- |
| A ring of recent digests, and an attestation of any | One target, which waits | A ring is written by every block, idle ones too. Any ring is also too short for a slow attester, if cheats make a draw in every block. With one target, a light operator keeps two states. |
| The state at the attested block survives a restart | The operator asks for a new target | An idle Quay would otherwise never end a quarantine either. It asks once a Keelchain block at most. |
| Blocks that *Quay* has seen count towards stepping in | Blocks of the operator's own node, in which Quay moved | After a stall Quay sees many blocks in a second, and all forty would have become full. |
| Only Quay's row says that something is unattested | A light operator also waits for an attestation after each offer of its own | Forged entries can show no target while it fronts their withdrawals. |
| It stands down after ten attestations by others | After attestations in ten Keelchain blocks | Cheats can make ten in a second, and then have it download the state again. |
| After consent it attests | Only if its owner also sets `attest_after_consent` | One owner's mistake would have ended every other operator's quarantine, which vouching never allowed. |

For consent we also tried, on paper, to have each attestation name the last consent that it rests on. A cheat could then attest with a false one, move the sequencers' checkpoint forward, and leave a lone honest operator with nothing that it may accept.

## Attacks on the mended design

A vouch named a block that the asker had executed, so it couldn't move an operator to another fork. An attestation names none. That opened the first three of these.

| attack | defence |
| --- | --- |
| Captors freeze a fork in which the thief keeps its coins, raise its height with empty blocks, and have one honest operator attest to it. Weeks later they send the others back to it. | An attestation counts only if its buried Keelchain height is no lower than the foothold's. |
| They use the leaked key of an operator that has left, under the old roster. | Nor may its roster be older. An empty disk can still be fooled, as the trust table says of leavers. |
| They give an empty disk an old attested state, and go on from it with facts that leave out every Payout since. The view is too short to show those. | When a state has come further than the view reaches, the operator asks Keelchain what spent each lane's baton. Replaying from the genesis had the same hole. |
| They name a false tip in every block, since nobody checks tips. | An operator looked for rogue seals only while its view held Quay's tip, so it never saw the fork ([HT1](bugs/HT1-false-tip-hides-rogue-seals.md)). The buried block now counts too. |
| They keep some true fact in doubt at every moment. | The checked state then stood still, and with it the search for hidden spends. It now advances as each fact is borne out. An honest node that always lags needed that too. |
| They pair an approved lot's number with another lot's rows. | Approvals are compared by txid. |
| A cheat attests, and then leaves. | The attestation names its roster, so it stays good. A change of the roster replaces a target that still waits, since the only honest operator may be the newcomer. |

## What it costs

- A light operator's draw waits for an attestation: two Quay blocks, or among 40 operators up to 9 Keelchain blocks and a download if every attester has failed.
- A Claim now waits until its operator's own node has buried what Quay has, as a Redeem always did. That is a block for a node that lags by one.
- A full operator checks every signature again.
- An empty disk with no attested block to start from takes no lot at all, where it took one a day.
