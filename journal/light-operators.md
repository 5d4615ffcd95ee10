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

**The bridge log.** A block that has facts or writes a bridge table makes an entry: its height and time, the facts, and those writes. Execution folds the entry's digest into one row. Accounts, policies, keys, addresses and deposits' own rows are no bridge tables.
Plans with their deposits, graphs, withdrawals and the archive's leaves are. A light operator fetches entries, and a proof of that row under a certified header, and applies the entries only if they hash to it.
Reading a table that it doesn't hold is a defect, never an empty answer. It reads its own account with a proof, as a wallet does.

**Attestations.** A full operator signs the network, a height, that block's digest and the log's hash there, with its Keelchain key. It does so only for a state that it reached by executing from the genesis or from an attested state, with every signature checked and every fact borne out by its own node.
It attests when a block approves a draw on the vault, and otherwise once a Keelchain block or 256 MiB of blocks, unless nothing has happened since. Quay keeps the newest, if it names a true block.
A light operator checks the signature against the roster chain, and the hash against its own.

**Trust is one state machine**, with no I/O, which the simulation runs:

| state | fronts, signs graphs, challenges and vetoes | claims, redeems, merges and migrates |
| --- | --- | --- |
| Attested, or executed by itself | Yes | On that state, and not on the newer one that it fronts by |
| Nothing attested follows from its state | Yes | No. It tries to become full. |
| A fact or a block was false | As after a breach today | No, until its owner consents |

An empty disk downloads the state at an attested block, checks each piece, and keeps only the bridge's rows. So the ration, landmarks, vouching, inherited vouches, hedging and today's attestations of signatures all go.

**Becoming full.** Three operators are full in turn, for a week each, skipping those that are [listed](signer-availability.md). Any owner may choose to be, and with the veto on all are.
If a draw has waited a Keelchain block for an attestation, or the newest is 3 blocks or 2 GiB old, the next three step in, then six more a block later, and so on. So the last honest operator starts within five blocks.
One that has stepped in stays full until others have attested for a day.

It needs a state to execute from. Sequencers keep the newest checkpoint at or below the newest attestation, the headers from there to the attested block, and every block since, within today's bound of 16 GiB.
Beyond that bound it is quarantined until its owner consents, as today. At 140,000 transfers a second the bound is 14 minutes, which is why the triggers count bytes too.

## Under each trust row

| who cheats | result |
| --- | --- |
| 39 operators | Certified entries are true, since honest voters executed them. Withholding attestations makes the honest operator full, and no payout waits for that. |
| 6 to 8 sequencers, with operators | Each certificate still has an honest voter. Forks end as today, at the first rogue seal. |
| 9 sequencers | They can have forged withdrawals fronted, as a forged snapshot can today. Nobody attests that state, so the vault pays nothing. An old attested state with a new valid future is a fork. |
| 9 sequencers and an operator | They rob the vault, as today. |

A light operator still checks the facts about Keelchain's tip and the bridge's own outputs, watches for rogue seals, saves every graph, and keeps the archive. Only full ones check that no deposit was invented or left out.

## What it costs

Fewer nodes hold whole blocks, so recovery from old disk images needs a full node. A light operator's machine must have room to become full. A draw waits one more Quay block.
