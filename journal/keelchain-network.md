# Keelchain as a network

## The problem

Every guide told members to run their own Keelchain node, but Keelchain was one process with no peers. So no test had members that disagreed about the chain or the
mempool, and all of them shared a port that any of them could flood ([K40](bugs/K40-shared-keelchain-node.md)). A stress test with copies of the miner's disk then showed that
[one block of lag stopped deposits](ordinary-lag.md).

## Choices

| question | chosen | rejected |
| --- | --- | --- |
| The protocol | One long poll that brings blocks and then up to 512 KiB of transactions, and one post that sends transactions up | Bitcoin's own: no real node can be its peer here. Core's RPC: it has no way to ask what is new in a mempool. A poll each for blocks and transactions: a transaction would overtake the block that it spends from, and be lost. |
| Checking a header | Mining the block again from its miner's script, time and serial, and comparing | Separate checks of the root, commitment, reward, time and work: a second copy of each rule |
| Packages | A child travels with each parent that pays a lower rate | Relaying calls as they came: it misses the strangers' transactions, and what a reorg returns |
| The fee estimate | The miner's, sent with the news | Each node's own. It ranks the whole mempool for every block, and would read "normal" between a block and the strangers who follow it. |
| Side payments | Not relayed, so cheats call the miner | Relaying them: they add up, so a retry would pay twice. Real ones are private too. |
| A member's list of nodes | Commas in the one string, and the client moves on by itself | A TOML array: flags and variables can't hold one, and each of an operator's several clients must move. |

A node that is stuck answers every call, so a client with several nodes compares their heights twice a second. A node that it moves to may never have had the blocks that
it last followed. So a follower keeps 288 block ids, and takes those back once the new node's chain is the longer.

Only the cost below was settled by building both designs. The rest is reasoning.

## What following costs

The wrong guess was that a process for each node would do, since a transaction in the mempool isn't verified again in its block. That overlooked the size of `claim-storm`: 157,000 claims.
A storm a tenth of that size (4 sequencers, 5 operators, 1 watcher, 16,035 claims, 66 s) gave these figures. They are from one run each, in the dev profile, on a shared machine.

| ten followers | CPU seconds a node | MiB a node | in libsecp256k1 |
| --- | ---: | ---: | ---: |
| a process each | 6.0 to 7.1 | 265 to 331 | about 55% |
| one process, one verdict and one copy of each transaction | 2.0 | 143 | about 12% |

Scaled up, 53 processes would have needed some 3,000 CPU seconds and up to 100 GiB. Trusting a peer's signatures would have saved the CPU but not the memory, and the nodes
would no longer check their blocks. So nodes on one machine share a process (`--beside`), and each still checks every other rule against its own chain. What is left is spread thin:
parsing, hashing and each node's own indexes, none over 7%. The cached answers about blocks were shared afterwards; that gain wasn't measured by itself.

A node claims the verdicts that nobody has begun, fills those on Rayon's threads, and waits for the rest on its own thread. Waiting on Rayon's could deadlock, since a
thread there may take up a job that waits for its own.

## At full size

One run each, seed 1, release build, on a quiet 32-core AMD EPYC. Both passed.

| | `claim-storm-own-nodes` | `handoff-reorgs-own-nodes` |
| --- | ---: | ---: |
| nodes that follow the miner | 53 | 64 |
| longest wait in blocks: deposit, withdrawal | 9, 10 | 11, 6 |
| false claims mined; least slack of a Challenge | 156,878; 23 blocks | |
| deposits double-spent | | 156 |
| Quay's confirmation, p99, ms | 289 | 205 |
| all of Keelchain: CPU seconds; its largest process, GiB | 886; 12.6 | 122; 3.1 |
| accusations | none | 74, all for missed heartbeats, in a run that kills 8 leaders |

`smoke` with a node for each member also passed with `--hosts`, on two loopback hosts. `scenarios/check/bad-nodes.toml` plays every fault on a small bridge.

## Left out

- A follower's blocks don't go up, so a second miner can't win.
- A node doesn't offer its peer again what that refused, until its own caller sends it again.
- A node that is restarted under a fault comes back sound.
