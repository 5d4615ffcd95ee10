# The journal

One file for each design decision: the problem and how we knew, the options with their numbers, and the wrong guesses.
Tables of runs by commit are in [runs/](runs/README.md), and [bugs/](bugs/README.md) has a file for each bug, indexed by component and status.

## Twelve decisions to read first

Each entry uses the words and figures of its own time. [The manual](../docs/README.md) says what is true now.

| | the question | the answer |
| ---: | --- | --- |
| 1 | [How does a chain that checks only signatures settle a claim?](settling-a-claim.md) | Nobody proves a claim false. It dies unless nine sequencers answer for it. |
| 2 | [What if no Challenge is ever mined?](sealed-takes.md) | Reviews robbed the vault that way twice, so the Take needs the sequencers' signatures too. |
| 3 | [Can other keys and timelocks stop nine dishonest sequencers?](signatures-alone.md) | Not without giving up another promise. It takes a proof system, which is not built. |
| 4 | [Which consensus engine, and how do leaders take turns?](engine.md) | commonware's simplex, with turns measured in time. |
| 5 | [How does Quay act on Keelchain blocks that may vanish?](keelchain-facts.md) | Its blocks carry facts that each voter checks, since waiting for burial twice would take 12 blocks. |
| 6 | [Which of 40 operators pays a withdrawal?](payout-racing.md) | One is assigned, and others step in without all jumping at once. |
| 7 | [What should a sequencer do when its disk may be old?](original-folders.md) | Wait for someone who holds the blocks, or for the owners. A timer was patched seven times before that. |
| 8 | [How does a client know that a request will never land?](expiry.md) | Its sender signs an expiry. That also lets empty accounts be deleted. |
| 9 | [Why did more load give less work?](one-budget.md) | Overload fed itself. All work is now admitted from one budget, by its cost. |
| 10 | [Where does the state live?](state-in-arenas.md) | In memory, in arenas, which were measured against changing it in place and keeping it on disk. |
| 11 | [What does a crossing cost, and what is its floor?](cpu-a-crossing.md) | Forty operators each sign every deposit and check every block. The aim of half the cost was missed. |
| 12 | [How do a running bridge's rules change?](changing-the-rules.md) | By a halt and a one-way conversion, so that a release holds one version of the rules. |

## Every entry

| | |
| --- | --- |
| **The graph** | [Settling a claim without script arithmetic](settling-a-claim.md) · [The shape of its code and transactions](graph-shape.md) · [Attacks on it](attacks-on-the-graph.md) · [Nothing to pin](nothing-to-pin.md) · [MuSig2 sessions](musig-sessions.md) · [One small stake](one-small-stake.md) · [Recovery leaves and spare Escapes](recovery-leaves.md) · [Migrating by rescue](migrating-by-rescue.md) · [Retrying a migration](retrying-a-migration.md) |
| **Keelchain** | [Checking, mining and saving a block](keelchain-core.md) · [The fee market](keelchain-fee-market.md) · [A thousand followers](keelchain-followers.md) · [Bitcoin's engine as an oracle](kernel-differential.md) · [Bitcoin Core's unusual answers](core-answers.md) · [Spending older scripts](older-scripts.md) |
| **Quay** | [The engine](engine.md) · [Rejoining](rejoin.md) · [Missed blocks by the page](backfill.md) · [Replacing a sequencer](replacing-a-sequencer.md) · [Versions and upgrades](upgrades.md) · [Timeouts that adapt](pacing.md) · [The turn watch](turn-watch.md) · [The state store](state-store.md) · [Replay protection](replay-protection.md) · [The client](quay-client.md) · [Overload](overload.md) · [Short of CPU](short-of-cpu.md) · [Load shedding](load-shedding.md) · [Why more load gave less work](no-cliff.md) · [Ending a censor's turn](censors.md) · [A budget for each block](block-budget.md) · [Burned fees](burned-fees.md) · [Hostile peers and callers](hostile-peers.md) · [Requests expire](expiry.md) · [Old and empty disks](original-folders.md) · [Which end dials](dialling.md) · [Flushing every block](flush-every-block.md) · [Changing the rules by a halt](changing-the-rules.md) · [One budget of work](one-budget.md) · [Thirty thousand transfers a second](large-blocks.md) · [Request streams](request-streams.md) · [Pipelined views](pipelined-views.md) · [A sequencer's stages](sequencer-stages.md) |
| **Deposits** | [How Keelchain's blocks reach Quay](keelchain-facts.md) · [Finding deposits](deposit-addresses.md) · [Signing a plan](signing-rounds.md) · [Benching signers](benching.md) · [The seal: script or FROST](frost-seal.md) · [Repairing a seat's share](share-repair.md) · [A deposit key that no absence stops](pair-keys.md) · [Notice of seeds](seed-notices.md) · [Rationing small lots](small-lots.md) · [Escapes' stakes out of fees](stakes-from-fees.md) · [Advances](advances.md) · [The Unsweep](unsweep.md) · [Failing rosters](failing-rosters.md) · [What an absent operator costs a deposit](absent-operator.md) · [Advances under stress](advances-under-stress.md) · [Where the slowest deposits waited](deposit-waits.md) · [Where a rush of deposits waits](deposit-rush.md) · [An address commits to its terms](deposit-terms.md) · [Going on without a signer](signer-availability.md) |
| **Withdrawals** | [Racing to pay](payout-racing.md) · [Pinning](pinning.md) · [The last misses of the 2 hours](two-hours.md) · [Payouts in the next block, and their fees](next-block.md) · [A quiet bridge](growing-batches.md) · [Its last vbytes, and its operators' profit](saving-up.md) · [A batch that nobody can afford](splitting-a-batch.md) · [When every operator is poor](poor-operators.md) · [Cutting coins to fit](cutting-coins-to-fit.md) · [Which lot to claim](claim-policy.md) · [Idle credit](idle-credit.md) · [Small credit](small-credit.md) · [Repaying at once](early-repayment.md) · [The Redeem](redeem.md) · [A few claimants](few-claimants.md) · [Lots and lanes](lots-and-lanes.md) · [Too many withdrawals, too few coins](admission.md) · [An answer to every request](no-room.md) · [Quotes that warn](quotes.md) · [Promised coins](promised-coins.md) · [Spare lanes](spare-lanes.md) · [Partial Payouts, and a request with no deadline](partial-payouts.md) · [Deadlines first](deadlines-first.md) · [Payees that lose coins](bad-payees.md) · [Repaying at once](prompt-takes.md) |
| **Guarding the vault** | [A second lock on the Take](sealed-takes.md) · [The storm of false claims](claim-storm.md) · [A swamped node](swamped-node.md) · [Late Challenges](late-challenges.md) · [A captured Quay](captured-quay.md) · [One veto path](one-veto-path.md) · [Vouching for a snapshot](vouching.md) · [States that an operator couldn't check](unchecked-states.md) · [One graph for a lot](second-graphs.md) · [Signposts](signposts.md) · [Slow links](slow-links.md) · [The security review](security-review.md) · [Reading one account in five ways](five-ways.md) · [Contradictions in the manual](contradictions.md) · [What stops an operator](what-stops-an-operator.md) · [One rule for credit](credit.md) · [Forks](forks.md) · [Ejections and the veto](ejections.md) · [Announcing harbour payouts](announcements.md) · [Who pays for them](harbour-fees.md) · [Reviews of the cures](reviews-of-the-cures.md) · [Why signatures can't beat a captured Quay](signatures-alone.md) · [An operator's trust in Quay](trust-in-quay.md) |
| **Running it** | [Founding with no shared secret](ceremony.md) · [Status, doctor and alerts](running-a-node.md) · [TLS and the release](tls.md) · [Operators' and lenders' books](books.md) · [Failing disks](failing-disks.md) · [Clock steps](clock-steps.md) · [Changing the roster](changing-the-roster.md) · [Retiring a seat](retiring-a-seat.md) · [Lots that never roll](lots-that-never-roll.md) · [Claims and Sweeps that never end](unfinished-claims.md) · [The web app](web-app.md) · [Moving coins](moving-coins.md) · [Users' mistakes](mistakes.md) · [Repeated commands](repeated-commands.md) · [The API and its client](bridge-api.md) · [An alarm for any failing duty](failing-duties.md) · [Replacing a payment](replacing-payments.md) · [The same in TypeScript](typescript-payments.md) · [Both wallets' vectors](wallet-vectors.md) · [Proven payments](proven-payments.md) · [A row for each change of a balance](balance-changes.md) |
| **The code** | [The field's words](words.md) · [The tree, the binary and the checks](tree-and-binary.md) · [Folders, rows and circles](state-folders.md) · [Patches on patches](patches-on-patches.md) · [A new reader](a-new-reader.md) · [A shorter manual](shorter-manual.md) · [One mechanism for each job](one-mechanism.md) · [One kind of Take](one-kind-of-take.md) · [Build time and size](build-time.md) |
| **Speed** | [The baseline](baseline.md) · [Pooling](pooling.md) · [Bottlenecks](bottlenecks.md) · [CPU a crossing](cpu-a-crossing.md) · [A sequencer's CPU](sequencer-cpu.md) · [An operator's](operator-cpu.md) · [Every cost, in a release build](quiet-profile.md) · [What is left in a sequencer](a-flat-profile.md) · [Reads that share a call](shared-reads.md) · [Attestations](attestations.md) · [No trie](no-trie.md) · [Flat memory](memory.md) · [The archive](archive.md) · [The history](history.md) · [Faults at the peak](faults-at-peak.md) · [Five times the peak](five-times.md) · [The state store, again: in place, on disk, or in arenas](state-in-arenas.md) · [Accounts in sorted layers](accounts-in-layers.md) · [Reusing the trie's nodes](reusing-trie-nodes.md) · [What Quay costs with nothing to do](fixed-cost.md) · [Resting](resting.md) · [Waking together](waking-together.md) · [Work that doesn't grow with the vault](vault-index.md) · [Asking Keelchain less, and answering for less](asking-keelchain-less.md) · [Where the time goes](where-the-time-goes.md) · [Every operator keeps the archive](operators-keep-the-archive.md) · [Light operators](light-operators.md) · [The executing thread](executing-thread.md) · [What a crossing costs to execute and to sign](execution-cost.md) |
| **Distance** | [Keelchain as a network](keelchain-network.md) · [Ordinary lag costs only the lag](ordinary-lag.md) · [Syncs in a row](syncs-in-a-row.md) · [Round trips on three continents](round-trips.md) · [A thin link is slow, and not dead](thin-links.md) · [One authenticated channel between members](members-channel.md) · [Regions in scenarios](regions.md) · [Links that carry packets](packet-links.md) |
| **Many wallets** | [One stream for a wallet](wallet-stream.md) · [A relay's index of Keelchain's coins](coin-index.md) · [Ten million wallets](ten-million-wallets.md) · [Huge pages](huge-pages.md) · [Packing the index](packing-the-index.md) · [Deleting empty accounts](empty-accounts.md) |
| **Recovery** | [Resuming after a deep reorg](resuming-after-a-reorg.md) · [Refounding](refounding.md) · [Old images of disks, and power cuts](old-images.md) · [The passage to rules 4](rules-4.md) · [Quay commitments](quay-commitments.md) · [The passage to rules 5](rules-5.md) |
| **Paying once** | [Payment keys](payment-keys.md) · [Keys in TypeScript](typescript-keys.md) · [Keys on Keelchain](keelchain-keys.md) · [A spent nonce stays spent](spilled-nonces.md) · [Old services beside new ones](old-services.md) · [Ids that look alike](lookalike-ids.md) |
| **Classes of bugs** | [A "no" is about one branch](answers-and-branches.md) · [An operator that has the coins pays](coins-for-a-deadline.md) · [The price of a connection](connection-prices.md) · [Exact books](exact-books.md) |
| **Businesses** | [The wallet service](wallet-service.md) · [Accounts with a policy](policies.md) · [Watch-only addresses](watch-only.md) · [Cancelling a withdrawal](cancelling.md) · [Large wallets](wallet-timings.md) · [Customers on Quay](customers-on-quay.md) · [Counting each account's payments](payment-counts.md) · [Invoices](invoices.md) · [Getting paid](getting-paid.md) · [Locks, and paying many](conditional-payments.md) · [Swaps](swaps.md) · [The feed's numbers](feed-numbers.md) · [Fresh addresses](fresh-addresses.md) |
| **Testing** | [Quay as real processes](testing-quay.md) · [Playing scenarios](load-and-faults.md) · [The audit](audit.md) · [The simulation](simulation.md) · [At production's timing](production-timing.md) · [Members' own nodes in the simulation](simulated-nodes.md) · [Books in the simulation](books-in-the-simulation.md) · [What new seeds found](new-seeds.md) · [Invariants](invariants.md) · [Searching the order of blocks](search.md) · [One set of cheats, one world](test-lab.md) · [Were the changed tests as strict?](changed-tests.md) · [The test loop](test-loop.md) · [The rig: shipped settings, slow syncs and pauses](test-rig.md) · [The tests of each trust row](trust-tests.md) |
