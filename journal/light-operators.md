# Light operators

**Status: designed, and not built.** Figures marked *prototype* are from an independent review's throwaway build of 2212981f, in which nothing committed to the changes and nobody attested. The others are derived.

## The problem

Each of 40 operators executes every request and hashes the whole state. That is a quarter of a crossing's CPU, and it grows with transfers, which no operator needs. At 140,000 transfers a second, each would need a sequencer's machine.

They do it for one reason: so that nine sequencers with no operator can't rob the vault by certifying a false state.

## Options

| operators | ms a crossing, from 11.4 (prototype) | nine sequencers alone | verdict |
| --- | ---: | --- | --- |
| Execute, and keep no trie | 9.9 | Can't rob | Still grows with transfers |
| Believe the certificate | 8.4 | **Rob the vault** | Weakens a trust row |
| **A few execute and attest, and the rest apply the bridge's changed rows** | 8.5 | Can't rob | Chosen |

And for what authenticates the changed rows:

| commitment | against |
| --- | --- |
| A new field in the header | Every client, and every saved proof, then has two kinds of header. A light operator reads every header. |
| A leaf among the block's outcomes | One proof for each block, even if it changed nothing of the bridge's. |
| **A running hash, in a row of the state** | Chosen. No format changes. Blocks of transfers cost a light operator nothing, and one proof at the head checks any backlog. |

## The design

**The bridge log.** A block that has facts or writes a bridge table makes an entry: its height and time, the facts, and those writes. Execution folds the entry's digest into one row. Accounts, policies, keys, addresses and tallies are no bridge tables.
Deposits, plans, graphs, withdrawals and the archive's leaves are. The row also has the log's total bytes. A light operator proves that row under a certified header, fetches entries backwards from its hash, and then applies them. Sequencers keep entries as long as old blocks.
Reading a table that it doesn't hold is a defect, never an empty answer. It reads its own account with a proof, as a wallet does.

**Attestations.** A full operator signs the network, a height, that block's digest and the log's hash there, with its Keelchain key. It does so only for a state that it reached by executing from the genesis or from an attested state, with every signature and that block's root checked, every fact borne out by its own node, and no rogue seal.
It attests when a block approves a draw on the vault, and otherwise once a Keelchain block or 256 MiB of blocks, unless nothing has happened since. Quay keeps a ring of recent heights, digests and log hashes, refuses an attestation that differs from it, and keeps the highest.
A light operator checks the signature against the roster chain, the block's certificate, and the hash against its own. **With the veto on, attestations count for nothing.**

**Trust is one state machine**, with no I/O, which the simulation runs:

| state | fronts, signs graphs and Sweeps of deposits, and challenges | signs Claims, Releases, Takes, Redeems, Merges, Cashes, Unsweeps, migrations, exits and attestations |
| --- | --- | --- |
| Attested, or executed by itself | Yes | If both that state and the newest approve it |
| Nothing attested follows from its state | Yes | No. It tries to become full. |
| A fact or a block was false | As after a breach today | No, until its owner consents |

Its vetoer reads only attested state, and its own Keelchain node.

An empty disk downloads the state at an attested block, checks each piece, and keeps only the bridge's rows. So the ration, landmarks, vouching, inherited vouches, hedging and today's attestations of signatures all go.

**Becoming full.** Three operators are full in turn, for a week each, skipping those that are [listed](signer-availability.md). Any owner may choose to be, and with the veto on all are.
The next three step in once Quay has seen 3 Keelchain blocks, or made 1 GiB of blocks, since something unattested happened. Everyone does at 6 blocks, or 4 GiB. A stall or an idle Quay counts towards neither.
One that has stepped in stands down after ten attestations by others.

It needs a state to execute from. Sequencers keep the newest checkpoint at or below the newest attestation, the headers from there to the attested block, and every block since, within today's bound of 16 GiB.
They prune nothing under a seated operator's download. The operator executes up to the attested block and compares the root, before it trusts the checkpoint.
Beyond that bound it is quarantined until its owner consents, as today. At 140,000 transfers a second the bound is 14 minutes, which is why the triggers count bytes too.

## Under each trust row

| who cheats | result |
| --- | --- |
| 39 operators | Certified entries are true, since honest voters executed them. Withholding attestations makes the honest operator full, and no payout waits for that. |
| 6 to 8 sequencers, with operators | Each certificate still has an honest voter. Forks end as today, at the first rogue seal. |
| 9 sequencers | They can have forged withdrawals fronted, as a forged snapshot can today. Nobody attests that state, so the vault pays nothing. An old attested state with a new valid future is a fork. |
| 9 sequencers and an operator | They rob the vault, as today. |

A light operator still checks the facts about Keelchain's tip and the bridge's own outputs, watches for rogue seals, saves every graph, and keeps the archive. It keeps the newest certified header too.

## What it costs

Fewer nodes hold whole blocks, so recovery from old disk images needs a full node. A light operator can prove a block that it can't supply, so owners must be able to consent past such a block, and the trust table must say so. A light operator's machine must have room to become full. A draw waits one more Quay block.

## What an attack on paper found

An independent review finished no theft from the vault, but found that the first draft weakened two trust rows. The design above has its mends, which nobody has attacked yet.

| first draft | attack |
| --- | --- |
| Operators stepped in by Keelchain blocks, in doubling groups | Above about 58,000 transfers a second, the blocks are pruned before the last honest operator's turn. It is then quarantined, though it never stopped. |
| Any full operator could start from an attested state | With the veto on, nine sequencers and one operator attest a forged state, and the guard vetoes nothing. |
| Quay kept the newest attestation of a true block | One cheat attests with a false log hash, and all forty become full. |
| One proof at the head checked the backlog afterwards | A sequencer feeds junk until memory runs out. |
| A draw that waited one block made more operators full, for a day | Ordinary stalls would have undone the saving. |
| Deposits' rows were left out | The archive and the signers read them. One upkeep rule still reads addresses, and must change. |
