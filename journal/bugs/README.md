# Bugs

One file for each bug, with its cause and what was tried. *A limit* has no cure, and the manual states it.
`scripts/known-issues --write` makes this index from each file's title, `Component:` and `Status:`.

component | open | in all
--- | ---: | ---:
[API and Rust client](#api-and-rust-client) | 0 | 33
[Founding and recovery](#founding-and-recovery) | 2 | 41
[Indexer and webhooks](#indexer-and-webhooks) | 0 | 31
[Lender](#lender) | 0 | 4
[Node runtime](#node-runtime) | 1 | 18
[Operating and upgrading](#operating-and-upgrading) | 1 | 52
[Operator](#operator) | 27 | 160
[Replica](#replica) | 0 | 1
[Rules](#rules) | 8 | 93
[Sequencer and consensus](#sequencer-and-consensus) | 5 | 72
[Signing](#signing) | 4 | 16
[Storage and syncing](#storage-and-syncing) | 3 | 44
[Tests](#tests) | 10 | 23
[TypeScript client](#typescript-client) | 0 | 60
[Wallet](#wallet) | 0 | 92
[Wallet service](#wallet-service) | 0 | 71
[Watcher](#watcher) | 2 | 5
[Web app](#web-app) | 0 | 27

## API and Rust client

**Not a bug**

- [N150](N150-quote-far-from-fee.md): Around an outage of the operators, a withdrawal's fee can be far from its quote

**Fixed**

- [CN10](CN10-a-returned-fee-is-credited-twice.md): The webhook table credits a returned fee twice
- [CN13](CN13-no-rebuild-past-the-sources-gap.md): An index can't be rebuilt from an indexer that began late
- [CN3](CN3-history-from-below-the-floor.md): The history answers from below the client's floor
- [K20](K20-lists-may-be-partial.md): A list of a user's finished crossings can lack some without saying so
- [K70](K70-always-sees.md): Promise 5 lost the word "always"
- [N100](N100-stale-indexer-passes-for-whole.md): With an honest indexer that is behind, `status` drops finished crossings and says that the list is whole
- [N136](N136-damaged-index-passes.md): `doctor` passes a built-in index that can't be opened, and `/health` passes one that has lost an archived crossing
- [N141](N141-unswept-deposit-called-taken-back.md): The API says that an unswept deposit was taken back by its depositor
- [N176](N176-stream-stays-stale.md): An open stream of crossings stays on an old state for good
- [N351](N351-unproven-payments.md): A stranger's indexer can have a shop credit a forged or repeated payment
- [N352](N352-cursor-misses-the-mint.md): Polling by cursor, or by CSV, never shows a deposit's mint
- [N615](N615-shed-opening-not-retried.md): `ferry wallet deposit` gave up when its opening was shed
- [NF1](NF1-a-slow-node-taken-for-a-holder.md): A client says "may still land" because it hung up on a slow node
- [PC2](PC2-a-final-advance-changes.md): A deposit's `advanced` changes at its mint
- [PC3](PC3-stream-payments-without-proofs.md): A wallet's stream gives payments with no proof
- [PF12](PF12-quotes-and-fast-clocks.md): Quotes hide an outage of Keelchain while Quay's block time is ahead
- [PF5](PF5-crossings-before-a-gap.md): An indexer that misses some crossings stops serving those that it already had
- [PR3](PR3-csv-cut-short-looks-whole.md): An export that fails half way looks complete
- [PR4](PR4-no-quay-through-a-plain-proxy.md): Rust programs couldn't reach Quay through a plain proxy
- [PR5](PR5-failover-deletes-what-mends-the-gap.md): After a failover the indexer deletes what would mend its gap
- [PR8](PR8-a-urls-path-is-dropped.md): The path of a Quay URL was dropped
- [TA3](TA3-healthy-indexer-lacks-crossings.md): A rebuilding indexer looks whole while it lacks crossings
- [TB2](TB2-feed-stops-at-another-build.md): The feed stops if the service and its indexer are of different builds
- [TB9](TB9-a-replay-skips-undelivered-events.md): A webhook's replay skips the events that are still waiting
- [TD4](TD4-an-index-replays-old-rules.md): An upgraded relay executed its index's old blocks, and blamed the sequencers
- [TG1](TG1-a-stream-at-a-replaced-sequencer.md): A stream at a replaced sequencer stayed open, and never moved
- [TH11](TH11-verify-beside-a-lagging-indexer.md): Beside a lagging indexer, `verify` calls a true statement false
- [TH6](TH6-lagging-indexer-strips-references.md): One lagging indexer strips customers' references from deposits for good
- [TI5](TI5-old-cursors-after-a-refounding.md): After a refounding, old cursors and webhook ids hide new payments
- [TU1](TU1-a-streamed-payment-has-no-proof.md): An indexer streams a payment with no proof, and tells of no gap
- [U24](U24-no-retry-after.md): A request that a full queue refused was not told when to try again
- [W4](W4-quotes-ignore-operators-coins.md): A large withdrawal is quoted 1 block, and takes 18

## Founding and recovery

**Open**

- [N600](N600-fork-ejects-and-recovers.md): Six sequencers and one operator could rob the vault, by a rescue and the recovery leaf
- [N750](N750-refounding-forgets-the-archive.md): A refounding can't correct a crossing that ended over two hours before the halt

**A limit**

- [N2850](N2850-a-lost-withdrawal-is-charged-to-nobody.md): A refounding charges nobody for a withdrawal that only lost blocks held
- [U38](U38-what-a-refounding-can-miss.md): What a refounding can miss

**Fixed**

- [JY2](JY2-an-undone-payout-keeps-its-share.md): A refounding doesn't return an undone Payout's share for stakes
- [N1700](N1700-status-shows-an-indexers-password.md): The wallet service's status showed an indexer's password
- [N178](N178-deed-without-its-rules.md): A later release makes another genesis from the same deed
- [N2100](N2100-an-earlier-deed-is-refused.md): The last release's deed is refused
- [N2202](N2202-a-refounding-gives-a-lender-the-saved-fee.md): A refounding gave a lender what a cheaper Sweep had saved
- [N2203](N2203-a-refounding-strands-operators-coins.md): A refounding could strand an operator's fee or stake
- [N2205](N2205-the-last-state-is-asked-only-of-founders.md): `ceremony state` asked only the founders
- [N810](N810-a-dear-redeem-after-the-halt.md): One operator is repaid twice, by a Redeem that it holds back until the halt
- [N811](N811-a-halt-that-cheats-can-undo.md): One sequencer can undo the halt before a refounding, and withdraw a balance twice
- [N812](N812-the-deed-hides-its-seats.md): Members sign the vault away without seeing who the new sequencers are
- [N813](N813-abandon-has-no-limit.md): `--abandon` also agrees to leave the whole vault behind
- [N814](N814-an-id-pays-again.md): A payment with an `--id` is made again on a refounded bridge
- [N815](N815-refounding-forgets-overdue-sweeps.md): A refounding strands the deposits of an overdue Sweep
- [N816](N816-another-sides-take-goes-free.md): A Take on the abandoned side of a fork is free if it pays an outside address
- [N817](N817-another-sides-own-lot.md): A lot that the abandoned side both made and gave away is not charged for
- [N818](N818-a-claim-on-the-other-side.md): An honest Claim on the abandoned side costs its operator's bond and credit
- [N875](N875-a-double-spend-before-the-lot.md): In a refounding, one credit pays both for a lot and for a double spend
- [OT13](OT13-stake-frozen-by-a-refounding.md): A refounding froze the stakes of open claims
- [OT6](OT6-password-in-the-network-file.md): A spare node's password was written to the public network file
- [S14](S14-card-with-a-bad-account.md): One founder's bad card can waste the organiser's 8 coins on a bridge that can't start
- [ST6](ST6-password-in-the-log.md): The Keelchain password reached a log, `doctor`'s report and a file that anyone could read
- [TC7](TC7-found-again-ignores-new-terms.md): A second `ceremony found` ignored new terms
- [TI3](TI3-the-feed-across-a-refounding.md): Across a refounding, the feed lost customers' deposits
- [TI6](TI6-a-raised-move-fee-costs-bonds.md): A raised `fee_rate` in a refounding was paid out of bonds
- [TL1](TL1-advice-that-pays-twice.md): The advice of `ceremony found` paid a funding twice
- [TN12](TN12-the-deeds-rate-has-other-units.md): Members signed a deed whose moves no node would relay
- [TO1](TO1-abandon-ignores-a-waiting-sweep.md): `--abandon 0` left a whole deposit in the old vault
- [TO3](TO3-small-deposits-move-nothing.md): A refounding's last step moved nothing into lots
- [TR2](TR2-an-unmined-deposit-ends-the-wait.md): A refounding lost a deposit that a reorg had put back in the mempool
- [TR3](TR3-late-strays-are-lost-in-silence.md): A Sweep that no state has was still lost in silence
- [TR5](TR5-an-earlier-side-has-takes-charged-twice.md): With an earlier side's state, a refounding charged Takes twice
- [TR6](TR6-a-refusal-was-not-mended.md): N2204's second refusal was unchanged
- [TW5](TW5-a-bumped-funding-kills-the-deed.md): Raising the funding's fee kills the deed, and a new one pays again
- [TY2](TY2-found-overwrites-a-top-up.md): After a bump, `ceremony found` writes its old copy over the deed
- [TY3](TY3-later-steps-accept-a-dead-funding.md): A refounding's later steps accept a deed whose funding was replaced
- [TY6](TY6-accept-needs-the-spender-index.md): `ceremony accept` fails on a Keelchain node with no index of spenders
- [U25](U25-first-start-again.md): Repeating the founding command begins a second chain

## Indexer and webhooks

**Not a bug**

- [U9](U9-late-relay-raises-no-alarm.md): A default relay whose index began late raises no alarm

**Fixed**

- [CN11](CN11-retry-after-as-a-date.md): Webhooks ignore a `Retry-After` that is a date
- [CN12](CN12-no-replay-after-a-gap-event.md): A replay after a `gap` event's id is refused
- [GF1](GF1-webhooks-invite-a-double-credit.md): Webhooks send an advanced deposit twice, and some transfers twice
- [K43](K43-indexer-small-faults.md): An indexer can merge two accounts' webhooks, and stop looking for Challenges with no alarm
- [N110](N110-outage-called-a-version.md): An indexer whose PostgreSQL drops during its start says that the index is of another version
- [N113](N113-lenders-history.md): A lender's history shows its advances with no amounts
- [N13](N13-damaged-term-hides-a-payment.md): A flipped bit in the key of an indexer's row can hide a payment from its lists
- [N132](N132-lenders-export-in-parts.md): A lender's CSV that is exported in parts lacks the mints
- [N188](N188-false-claim-stays-unapproved.md): The history never closes a false claim whose lot leaves the vault before the Claim is buried
- [N201](N201-guide-credits-strangers.md): The guide to webhooks tells a receiver with no `accounts` to credit strangers' payments
- [N353](N353-pages-say-what-was.md): The explorer, the overview and the console show old or partial figures as the present
- [N44](N44-flipped-counters.md): A flipped bit in an index's height or in a webhook's cursor loses every later payment
- [N45](N45-one-failed-read-keeps-a-gap.md): One failed read of its database makes an indexer give up a gap that it could fill
- [N46](N46-kill-drops-old-blocks.md): An indexer that is killed just after a checkpoint forgets all its old blocks
- [N47](N47-damaged-challenge.md): A damaged Challenge in an index is never mended
- [N613](N613-challenges-lost-in-a-stride.md): An indexer lost the Challenges of Keelchain blocks that Quay buried in a stride
- [N95](N95-replay-undone.md): A webhook's replay is answered 204, and then undone by a delivery that was under way
- [PF3](PF3-empty-index-backup.md): A backup of `index.sqlite`, made as the guide said, is empty
- [PF7](PF7-flipped-bit-in-the-index.md): One flipped bit in the index changes a payment's amount, with no alarm
- [PR1](PR1-compose-relay-has-no-temporary-folder.md): An indexer with no temporary folder stops for good
- [PR11](PR11-index-path-goes-through-a-url.md): The index's path went through a URL
- [S10](S10-passwords-in-health.md): `/health` publishes the password in a URL of `trusted_indexers`
- [S11](S11-csv-formulas-and-fees.md): The CSV lets formulas through in memos, and leaves out Quay's fee for a withdrawal
- [S12](S12-replay-timestamp.md): A stranger can panic a relay's replay route
- [S3](S3-indexer-loses-its-replica.md): An indexer whose replica is lost or damaged loses payments that it could still fetch
- [S8](S8-silent-postgresql.md): A lost reply from PostgreSQL hangs the indexer until it is restarted
- [TC5](TC5-resynced-indexer-keeps-the-lost-side.md): A resynced indexer keeps the history of a lost side
- [TV6](TV6-an-added-accounts-debit-looks-seen.md): A webhook's replay sends an added account's debit under an id that was seen
- [TX1](TX1-a-declined-copy-resets-the-pause.md): A declined payer's copy is retried every 0.2 seconds for ever
- [U43](U43-an-outside-check-was-eased.md): An outside check was eased

## Lender

**A limit**

- [K64](K64-lenders-risk.md): A lender loses an advance whose deposit is double-spent

**Fixed**

- [GJ1](GJ1-a-low-cap-keeps-advance-and-refund.md): A low fee cap lets a depositor keep both an advance and a refund
- [N208](N208-offers-that-can-only-lose.md): A lender advances from a stale tip, and pays for offers that a rogue seal has made void
- [WX4](WX4-lenders-export-has-no-dates.md): A lender's export has no dates

## Node runtime

**Open**

- [K36](K36-many-addresses.md): Hundreds of addresses can keep large blocks from a node's followers that are not members, and several sequencers can grow it past 256 MiB

**Fixed**

- [BC6](BC6-spare-node-that-is-behind.md): One dropped call and a stuck spare turn an operator against Quay
- [GC1](GC1-a-password-that-all-can-read.md): A node runs with a password in a file that every user can read
- [GH1](GH1-a-waiting-call-holds-its-body.md): An HTTP/2 call that waits for room holds its body unpaid
- [N1701](N1701-a-mark-in-the-passphrase.md): A byte-order mark became part of a passphrase
- [N264](N264-two-lender-sends.md): Two equal `ferryd lender send` at once both report one payment
- [N721](N721-full-node-keeps-members-out.md): A node that was full of strangers dropped members, and didn't answer `/health`
- [N980](N980-a-flood-of-documents.md): A flood of unread calls for metrics could grow a sequencer past 256 MiB
- [PR10](PR10-binary-age-key-is-refused.md): A key file in age's binary form was refused
- [PR6](PR6-missing-cookie-shuts-out-the-spare.md): A missing cookie file shut out the spare Keelchain node
- [PR7](PR7-a-starting-keelchain-node-fails-the-wallet.md): A Keelchain node that was starting failed the wallet
- [R10](R10-endless-answers.md): A Keelchain node's answer was read without a bound
- [R11](R11-tasks-die-unseen.md): A lasting task could die while `/health` said 200
- [R3](R3-one-failed-call.md): One failed call can make an operator distrust an honest Quay
- [ST1](ST1-idle-connections.md): Idle connections kept the memory of their busiest moment
- [ST5](ST5-out-of-files.md): Idle connections could end a sequencer that had a low limit on open files
- [TF2](TF2-spares-password-still-published.md): A password with an unescaped sign was published
- [VP3](VP3-a-tilde-makes-a-folder.md): `~` in a path is taken as a folder's name

## Operating and upgrading

**Open**

- [K61](K61-upgrade-countdown.md): Cheats can halt Quay at an upgrade that three honest sequencers ignore, or use up its countdown after a halt

**Fixed**

- [N103](N103-dust-stops-drain.md): A stranger's dust stops `ferryd operator drain` for good
- [N106](N106-earnings-cant-be-moved.md): No command moves a sequencer's fees or a watcher's bounties
- [N193](N193-sequencers-out-of-order.md): An operator whose `sequencers` are out of order is never repaid, and looks healthy
- [N194](N194-dropped-profit.md): `operator send` reports a payment that a restart of Keelchain loses
- [N195](N195-dropped-drain.md): `operator drain` reports coins as sent that Keelchain can still drop
- [N207](N207-doctor-asks-for-a-paid-bond.md): While no sequencer is ready, `doctor` tells a bonded operator to pay its bond
- [N209](N209-names-on-shared-threads.md): `status` and `doctor` look up members' names on shared threads
- [N21](N21-profit-twice.md): An operator's or lender's payment is made twice if its command fails and is run again
- [N2204](N2204-two-misleading-refusals.md): Two refusals named the wrong cause
- [N2501](N2501-a-watcher-misses-the-halt.md): A watcher never raised `unknown_rules` while Quay was halted for new rules
- [N2502](N2502-a-stopped-quay-blames-keelchain.md): A relay fired `KeelchainStalled` when only Quay had stopped
- [N2503](N2503-a-refusal-rewrites-the-folder.md): A node that refuses a folder of rules 3 changes the bytes of its files
- [N268](N268-barred-txid-with-no-change.md): A txid that a reorg has barred stops `deposit all`, `operator cash` and `operator drain`
- [N271](N271-clean-stop-drops-last-blocks.md): A clean stop throws away an operator's last blocks, so restored sequencers drop a confirmed payment
- [N272](N272-doctor-passes-short-operators.md): `doctor` passes an operator that can't start
- [N273](N273-indexer-ends-on-a-full-disk.md): An indexer that is started on a full disk ends, with an error that doesn't name the disk
- [N290](N290-dust-passes-for-a-cash.md): A stranger's dust keeps `operator drain` from raising its fee
- [N350](N350-old-adjustments.md): In blocks that the last release indexed, a member's history lacks its fees, bonds and bounties
- [N362](N362-stuck-node-is-healthy.md): A member whose Keelchain node is stuck shows no alarm
- [N363](N363-twins-pass-doctor.md): A second process with a member's key passes `doctor`, and starts
- [N421](N421-upgrade-of-the-wrong-folder.md): `ferryd upgrade` calls a folder that doesn't exist ready
- [N65](N65-shallow-rival.md): A Keelchain payment is given up while a reorg can still mine it, and is then made twice
- [N900](N900-not-found-while-waiting.md): A node that waits to start answers "not found"
- [OT15](OT15-doctor-passes-an-old-folder.md): `doctor` passed a folder that the node refuses
- [OT16](OT16-damaged-final-state.md): One flipped bit in `final-state` kept a node from starting
- [OT3](OT3-no-way-on-after-a-voted-halt.md): After a halt by the vote, no node gave its state
- [OT4](OT4-rebuild-after-the-upgrade.md): The runbook's rebuild failed for hours after an upgrade
- [OT9](OT9-undo-after-new-blocks.md): `--undo` gave back folders that had gone on
- [PC5](PC5-full-relay-answers-404.md): A relay that started on a full disk answered 404 to everything
- [PR9](PR9-hangup-ends-a-node.md): SIGHUP ended a node for good
- [QC11](QC11-full-relay-says-not-found.md): A relay that started on a full disk answered 404 to everything
- [R7](R7-undo-on-the-wrong-folder.md): `--undo` reported success for a folder that held nothing
- [S13](S13-deployments.md): Two documented deployments don't work as written
- [S7](S7-all-is-well.md): `status`, `doctor` and `/health` can say that all is well when it isn't
- [TC1](TC1-same-rules-version-other-rules.md): Quay's rules changed and kept their number
- [TC2](TC2-unseated-key-cannot-move-its-coins.md): A newcomer that is never admitted can't get its coins back
- [TC3](TC3-operators-withdrawal-has-no-timeout-path.md): An operator's own withdrawal has no timeout path
- [TC4](TC4-operator-withdraw-caps-below-the-fee.md): After an outage an operator can't withdraw
- [TC6](TC6-lender-send-pays-twice-across-a-refounding.md): An interrupted `lender send` pays twice across a refounding
- [TD2](TD2-old-state-from-a-copied-folder.md): A copy of a sequencer's folder gave an old state as its last
- [TD5](TD5-old-release-after-a-killed-conversion.md): A killed conversion and a start of the old release blocked the upgrade
- [TD7](TD7-a-young-folder-passes-for-converted.md): A young sequencer's folder passed for a converted one
- [TI7](TI7-four-faults-of-the-tools.md): Four small faults of the tools
- [TO2](TO2-a-stall-passes-for-the-halt.md): `ferryd upgrade` took a stall for the voted halt
- [TR4](TR4-a-refused-state-is-kept.md): A refused `ferryd upgrade` gave the wrong advice later
- [TW4](TW4-an-empty-disk-during-the-halt.md): After an upgrade's halt, Quay never resumed if it needed a sequencer with an empty disk
- [TY1](TY1-a-handed-state-passes-for-a-witness.md): An operator that was handed the final state passes for one that was following
- [TY5](TY5-undo-of-an-empty-folder.md): `upgrade --undo` of a folder that was empty leaves this release's files
- [U1](U1-converted-backup-drops-blocks.md): Converting a backup made it pass for the original
- [U44](U44-units-and-containers-never-ran.md): Units and containers never ran
- [W4](W4-ejected-drain.md): An ejected operator can never take out its stake outputs

## Operator

**Open**

- [H2](H2-challenged-claim.md): With the veto on, a bribe to miners can still close a lot to an honest operator for good
- [K11](K11-void-outbid.md): Above about 45 times normal fees, a reclaim waited until fees fell
- [K16](K16-cycling-a-payout.md): Twelve or more cheating operators that know when blocks come can take turns to keep a Payout out
- [K17](K17-no-block-survives.md): Reorgs that leave no block standing between them break the 2 hours
- [K45](K45-empty-disk-trusts.md): With the veto off, 9 sequencers can take operators' own coins by a forged state
- [K46](K46-nine-and-an-operator.md): Nine sequencers and one operator can rob the vault, though the brief promises safety from one honest operator
- [K48](K48-decoys-and-forged-rows.md): Nine dishonest sequencers can exhaust an operator's memory with forged rows, and have it pay for the Vetoes of made-up lots
- [K50](K50-false-mint-fronted.md): Nine dishonest sequencers can have running operators front a mint whose Sweep is mined, but is then lost in a reorg
- [K51](K51-second-graph-after-a-lost-disk.md): With nine dishonest sequencers, an operator that lost its disk signs a second graph for a held-back Sweep
- [K52](K52-six-fork-quay.md): Six dishonest sequencers can fork Quay, have one balance paid twice, and stop payouts until the bridge is refounded
- [K56](K56-one-cheat-vetoes-all.md): With the veto at 1, one dishonest operator can freeze the vault
- [K66](K66-hours-need-short-trips.md): The 2 hours were made to depend on short round trips and on a block that isn't reorged
- [K67](K67-honest-and-able.md): The first trust row asks more of its honest operator than the brief does
- [K68](K68-hours-need-space.md): The 2 hours were made to depend on block space and a fee ceiling, and replaced sequencers count as cheats
- [K69](K69-nine-alone.md): The promise against nine sequencers with no operator was weakened
- [MU2](MU2-late-on-a-starved-machine.md): `overtaken` and `outflow-one-away` paid late on a starved machine
- [N2406](N2406-late-after-a-replacement-and-reorgs.md): On a bridge with one or two lanes, repeated reorgs can make a withdrawal late
- [N540](N540-offers-in-every-lane.md): If every lane holds a batch of which no honest operator can afford any part, a cheat's offers for them keep the queue waiting
- [N68](N68-outage-vetoes-honest-claims.md): With the veto on, an operator that missed blocks which no sequencer or operator still holds vetoes honest claims until its owner consents
- [N78](N78-no-unsweep-under-other-settings.md): With the veto on, a signed Sweep that is never mined holds its stake outputs and a sequencer's replacement for good
- [N82](N82-large-bribes-against-every-lane.md): Bribes of about 0.1 coin against every Payout make a long queue late
- [N841](N841-a-slow-offer-misses-the-block-that-stands.md): A short batch misses its first block, which may be the only one that reorgs leave standing
- [N878](N878-late-batches-take-the-coins.md): When every operator is short of coins, small withdrawals that one of them could afford miss their 2 hours
- [NB2](NB2-young-misses-on-new-seeds.md): `young` misses its limits on bytes and fees by up to 7% on new seeds
- [ND2](ND2-a-miss-that-was-none.md): An operator can count one missed block too many, and bid its ceiling early
- [NV2](NV2-books-between-partial-facts.md): In an overload, an operator's books can briefly leave out a Payout's credit

**No fix possible**

- [U35](U35-nobody-to-vouch.md): Nobody has executed the blocks that are gone

**A limit**

- [GC2](GC2-a-lost-data-folder-pays-again.md): After a lost data folder, an interrupted `operator send` that is run again pays again
- [GI1](GI1-a-pin-beats-a-challenge.md): In a fee spike a pin beats a Challenge, and only the seal saves the lot
- [K63](K63-beyond-every-assumption.md): All operators together can rob the vault, a reorg of 6 can undo a mint, and four absent sequencers stop payouts
- [U22](U22-a-cheat-delays-a-reclaim.md): A cheat delays a reclaim

**Fixed**

- [BC10](BC10-one-coin-behind-a-lagging-node.md): A small operator whose node lags two blocks pays late
- [BC11](BC11-too-few-coins-for-a-full-queue.md): Quay admits more than one operator pays in time
- [BC12](BC12-merge-under-lasting-fees.md): A Merge never pays a lasting spike
- [BC13](BC13-no-deadline-goes-first.md): Withdrawals with no deadline go first
- [BC2](BC2-rising-fees-freeze-the-float.md): Rising fees freeze an operator's coins in a payment to itself
- [BC4](BC4-more-than-eight-coins.md): An operator with 319 coins never pays 250
- [BC8](BC8-middling-lots.md): Operators are not repaid from a vault of middling lots
- [BC9](BC9-mended-split.md): A mended split turns an operator against an honest Quay
- [GG1](GG1-withdrawals-are-overtaken.md): Withdrawals miss their 2 hours while younger ones are paid
- [H1](H1-left-out-of-lots.md): With the veto on, a deposit could make lots that no honest operator can be repaid from
- [H10](H10-restart-launders.md): A restart makes an operator trust a state that it had raised an alarm about
- [H11](H11-lone-small-escape.md): After an Escape, a lone small withdrawal could wait for ever for others to share its fee
- [H3](H3-operator-away.md): An operator that is cut off from the sequencers alone, for longer than they keep even old blocks (16 GiB), pays nothing until another vouches or its owner consents
- [H4](H4-lots-with-no-escape.md): A lot whose Escape was vetoed has no other until it is migrated, which takes all of its signers
- [H5](H5-a-burst-for-one-operator.md): Quay confirms a burst that one operator can't pay in time through a reorg
- [H6](H6-a-bribe-against-a-payout.md): A bribe far under the operator's ceiling keeps a withdrawal unpaid
- [H7](H7-vanished-sweep-blocks-replacement.md): A signed Sweep whose deposit a reorg removed blocks the fourth replacement of a sequencer for good
- [H8](H8-forged-roster.md): A forged roster in an operator's mirror keeps it from vetoing a theft
- [HP1](HP1-coin-set-aside-and-locked.md): A reorg can leave an operator's coin both set aside and locked, and so unusable for six blocks
- [HT1](HT1-false-tip-hides-rogue-seals.md): Nine sequencers can hide a fork from operators, by naming a false tip or by going on from an old state
- [JO1](JO1-entries-moved-below-an-attested-block.md): Nine sequencers can hide false facts from a light operator, by moving their entry below an attested block
- [JP1](JP1-a-clean-stop-looks-like-a-crash.md): An operator that is told to stop can exit with "the vetoer crashed"
- [JY1](JY1-a-root-that-quay-ignores.md): Operators wait for a stake tree that Quay will ignore
- [K10](K10-voids-in-turn.md): A lane's unmined batches were voided one after another, so a later one's reclaim took over 18 blocks
- [K15](K15-admission-by-past-pace.md): Admission goes by the past pace of payouts, so withdrawals can be accepted and then be late
- [K21](K21-stake-lost-with-its-release.md): An honest stake is lost if its Claim is mined alone and its Release is kept out of blocks
- [K23](K23-deposit-delayed.md): A deposit can be delayed, or left to its Refund, by sharing a Sweep with a cheat's or by signers that are silent in turn
- [K26](K26-a-split-of-mixed-ages.md): A split puts a new withdrawal with one that can be reclaimed
- [K27](K27-kept-back-coins.md): A poor operator keeps 7 coins from withdrawals, and one cheat can make it skip the oldest batch
- [K29](K29-small-credit-waits.md): An operator with few coins is never repaid credit that adds up to no lot, unless its owner cashes it
- [K42](K42-quotes-warn-wrongly.md): While some operator answers heartbeats, a quote's warning that nobody pays can be missing or false
- [K49](K49-example-skips-roots.md): The example operator's configuration leaves state roots unchecked
- [K58](K58-made-up-deposit.md): With the veto on, nine dishonest sequencers can swap a good lot for one with no graph
- [K62](K62-keys-in-outputs.md): After three replacements, one absent or lost sequencer key holds up or ends claims on old lots
- [K78](K78-tests-of-flaws.md): Some tests pass only while a flaw stands
- [K8](K8-an-offer-that-is-never-sent.md): While no honest operator can afford a whole batch, a cheat's unsent offer makes its small withdrawals late
- [K9](K9-double-spend-holds-stakes.md): A deposit that is double-spent after its graphs are stored ties up every operator's stake outputs for good
- [LD2](LD2-take-on-a-split-node.md): A Take on a split node turns an operator against an honest Quay
- [LD3](LD3-answer-outlives-its-tip.md): A node that is slow while it catches up turns an operator against Quay
- [M1](M1-old-addresses-hold-the-window.md): A few least deposits to an old address stop all deposits for two days
- [M2](M2-rotations-outrun-announcements.md): Cheats that rotate their keys one after another can keep wallets from giving out a new deposit address for days on end
- [M3](M3-stranded-stake-outputs.md): A least deposit to an old address strands large stake outputs for good
- [M4](M4-old-address-blocks-replacement.md): A least deposit to an old address that only cheats can sweep blocks the fourth replacement of a sequencer
- [M5](M5-newcomer-without-stakes.md): One operator with no stake outputs blocks the fourth replacement of a sequencer
- [M6](M6-a-lot-it-cant-claim.md): With the veto on, a lot that a leaver signed but can't claim held its bond for good
- [M7](M7-gone-with-a-stake.md): A leaver is gone while a stake of its own is still locked
- [MO1](MO1-returning-attester-drops-its-state.md): An attester that comes back from an outage drops its whole state, and then downloads it again
- [MR1](MR1-every-operator-becomes-full.md): When the operators on duty are lost together, every other one fetches the whole state
- [MY3](MY3-dear-payments-to-itself.md): An operator's payment to itself can cost more than the simulation's books allow
- [N105](N105-joiner-asks-for-no-vouch.md): An operator that leaves `operators` out of its configuration can ask no founder to vouch, and so can stay in quarantine
- [N120](N120-tiny-lots-cost-operators.md): While no migration is signed, tiny lots make operators give stake outputs without end
- [N1201](N1201-a-split-node-drops-a-saved-release.md): A Keelchain node that has split off makes an operator forget a saved Release
- [N121](N121-unsweep-to-a-forged-address.md): Nine sequencers can have an honest operator sign an Unsweep that pays them
- [N122](N122-unsweep-of-a-vanished-deposit.md): Nine sequencers can take a deposit that a reorg keeps out for four days, if it is mined again
- [N142](N142-underbidding-in-a-lasting-spike.md): Operators underbid in a lasting fee spike, so one reorg makes withdrawals late
- [N145](N145-unsweep-in-two-hops.md): Nine sequencers can take a deposit by having a Sweep of its Unsweep's output signed before that exists
- [N147](N147-fresh-spike-and-a-reorg.md): A fee spike that begins as a queue fills, with one reorg, makes the end of that queue late
- [N196](N196-node-races-send.md): An operator's node takes the coins that its owner's `send` has just set aside
- [N225](N225-standing-of-another-bridge.md): An operator takes its standing on another bridge for its own
- [N2400](N2400-a-lagging-operator-hurries-too-late.md): An operator whose node lags bids up to its ceiling for a withdrawal that is late already
- [N2401](N2401-branch-bumps-in-the-books.md): An operator's books put the bumps of its claims under its wallet's own payments
- [N2402](N2402-a-payment-that-lost-a-coin.md): An operator's payment to itself that loses one coin to a reorg holds up its other coins for 6 blocks
- [N2404](N2404-a-cut-that-is-never-sent.md): Three blocks behind, an operator keeps its coin for a cut that it never sends
- [N2600](N2600-a-drained-operator-donates-nothing.md): A burst of deposits waits while the only operator at work has fronted all of its coins
- [N280](N280-syncing-node-vetoes-honest-claims.md): With the veto on, an operator whose Keelchain node catches up block by block vetoes honest claims
- [N283](N283-bursts-spare-a-claim.md): With the veto on, an operator whose Keelchain node gets its blocks in bursts never vetoes a claim that Quay is silent about
- [N284](N284-long-bursts-spare-a-claim.md): With the veto on, an operator that sees Keelchain only in bursts of 13 blocks or more can miss a Veto while Quay is silent
- [N29](N29-thin-operator-leaves-a-batch-unpaid.md): An operator keeps about 0.2 coin for fees, and a fiftieth of a large wallet for bumps, so it leaves unpaid a withdrawal that is that near to all that it holds
- [N2950](N2950-a-merge-in-a-spike.md): Receipts that are merged while fees are high are repaid one small lot at a time
- [N30](N30-one-reorg-makes-a-payout-late.md): Voids that a cheat holds back close every lane for so long that one reorg makes a payout late
- [N31](N31-operator-left-out-of-a-lot.md): An operator whose only coin keeps losing races buys no stake outputs, and is left out of new lots
- [N32](N32-old-backup-stays-in-quarantine.md): An operator that is restored from an old backup stays in quarantine if the others have lost their disks since
- [N40](N40-restart-spares-forged-claims.md): With the veto on, a restart makes an operator spare claims that only a forged state approved
- [N41](N41-log-outruns-landmark.md): On a busy Quay, a plain restart stops an honest operator until its owner consents
- [N42](N42-quarantine-fronts-a-second-snapshot.md): An operator in quarantine fronts a forged snapshot that captors send whenever they like
- [N43](N43-old-ejection-looks-false.md): With the veto on, an operator that was down for days takes a true ejection for a false one
- [N470](N470-lost-log-skips-the-search.md): An operator that loses its block log before its first checkpoint doesn't ask the others for the blocks
- [N52](N52-withheld-redeem.md): A cheat's withheld Redeem turns an honest operator's claim into a balance on Quay
- [N53](N53-bribed-redeem.md): A few small bribes hold up a Redeem, and its credit, for good
- [N56](N56-bribes-against-every-lane.md): Small bribes against every lane's Payouts make a long queue late, and turn admission off
- [N57](N57-no-seal-raises-the-bid.md): Blocks in which no seal was to be had drive an operator's bid to its ceiling
- [N59](N59-a-bribe-against-an-empty-batch.md): Small bribes against the Payouts of empty batches keep every lane closed
- [N60](N60-old-address-waits-behind-bait.md): A stream of least deposits can keep a small deposit to an old address waiting until its timeout
- [N602](N602-ejected-for-an-approved-claim.md): With the veto off, a captured Quay could eject operators falsely, and their checks agreed
- [N604](N604-leaver-signs-for-the-fee.md): Nine sequencers could have an honest leaver move lots whose Vetoes nobody could use
- [N606](N606-rescuer-under-another-id.md): A forged snapshot could have an operator rescue lots on a plan that it had not checked
- [N61](N61-waiting-deposits-ask-one-each.md): Deposits that are opened one by one raise the stake target by one each
- [N610](N610-always-first-with-a-part.md): After a reorg, one cheat could make a withdrawal late for 0.014 coin
- [N611](N611-tiny-parts-in-the-last-blocks.md): Two tiny partial Payouts make it cheaper to bribe a full batch late
- [N612](N612-two-tiny-parts-first.md): A cheat that pays two tiny parts can keep a poor operator from paying any
- [N620](N620-a-vouch-covers-an-older-forgery.md): A vouch for a second snapshot ends quarantine while the checked state is a forged first one
- [N621](N621-past-days-count-for-a-ration.md): The days that a new run's view catches up on count for its ration
- [N63](N63-stranded-claim-mined-late.md): A Claim that lost its lot before it was mined can still be mined, and costs its stake
- [N69](N69-slow-start-vetoes-honest-claims.md): With the veto on, an operator that was down for six hours vetoes honest claims if it is slow to catch up with Quay
- [N840](N840-a-restart-in-a-deep-reorg.md): An operator that restarts during a deep reorg accuses Quay, and stops paying
- [N876](N876-a-dear-challenge-with-no-rival.md): Where Takes need no seal, lost mempools make a Challenge dear though nobody bids against it
- [N880](N880-a-refunded-fee-as-capital.md): An operator's books take a refunded migration fee for coins paid in
- [N90](N90-everyone-saves-and-nobody-claims.md): While a lot is stuck, light traffic leaves every operator saving for it, and none is repaid
- [N920](N920-splits-that-merge.md): A cheat's splits keep a small withdrawal beside one that nobody can afford
- [N941](N941-change-taken-for-a-withdrawal.md): An operator's books can take a Payout's small change for a withdrawal to its own wallet
- [O1](O1-starved-upkeep.md): A stream of tiny withdrawals keeps an operator from buying stake outputs
- [O10](O10-immature-coinbase.md): An operator spends a coinbase's output before it is mature
- [O2](O2-small-lots-first.md): Small lots keep an operator from claiming the full ones that would repay it
- [O5](O5-small-bribes.md): A bribe that is laid on a Claim before it is sent, and that the operator's own node counts, holds up that claim
- [O6](O6-kept-child.md): A CPFP child that a stranger kept can get an honest operator barred for 24 blocks
- [O7](O7-stranded-release.md): An operator loses a stake if its Claim is stranded by a migration and the mempool then loses its Release
- [OT11](OT11-drain-with-a-refund.md): The books take a drained refund for a gain from miners' fees
- [OT12](OT12-migration-fee-as-a-loss.md): The books take a whole migration fee for a loss
- [OT18](OT18-batons-as-miners-fees.md): The books call batons miners' fees
- [OT5](OT5-books-after-a-refounding.md): After a refounding the books invent a profit
- [OT7](OT7-stake-tree-lost-in-a-deep-reorg.md): After a deep reorg, new lots could be claimed by nobody
- [OT8](OT8-announcement-lost-in-a-deep-reorg.md): After a deep reorg, nobody could get a deposit address
- [PF11](PF11-new-bridge-never-healthy.md): With the veto on, a newly founded bridge never gets healthy
- [PF9](PF9-migration-fee-never-refunded.md): An operator's migration fee that times out is neither minted nor refunded
- [TA2](TA2-a-trickle-starves-the-split.md): A trickle of withdrawals keeps a poor operator from splitting
- [TF3](TF3-a-trickle-starves-a-large-withdrawal.md): A trickle starves a large withdrawal
- [TF4](TF4-one-coin-and-one-blocks-lag.md): One coin and one blocks lag
- [TK2](TK2-cuts-behind-a-lagging-node.md): After a pause, a one-coin operator behind a lagging node cuts its coin again and again
- [TQ1](TQ1-a-stale-tip-ends-the-wait.md): After one long outage, a Keelchain node's stale tip had an operator veto an honest claim
- [TQ2](TQ2-a-veto-by-most-stops-deposits.md): With a veto by most operators, fewer than k that were away stopped deposits
- [TQ3](TQ3-a-cut-in-the-last-block.md): An operator cuts its only coin in the last block in which it could pay a withdrawal in time
- [TT3](TT3-a-split-goes-before-an-older-withdrawal.md): A poor operator pays its own split before an older withdrawal
- [U14](U14-no-indexer-no-history.md): No indexer, no history
- [U29](U29-quay-fees-as-taken-out.md): The books count Quay's fees as taken out
- [U34](U34-operators-calls-are-readable.md): Operators' calls to each other can be read on the way
- [V1](V1-spoiled-plans.md): A cheating sequencer burns every operator's stake outputs by spoiling its own plans
- [WX2](WX2-cashed-credit-has-no-entry.md): Cashed credit has no entry in the books
- [WX3](WX3-lost-bond-has-no-date.md): A lost bond is left out of the last day's profit
- [YG1](YG1-no-hurry-after-an-outage.md): After an outage, small bribes can keep overdue withdrawals unpaid for over 12 more blocks

## Replica

**Fixed**

- [MF1](MF1-four-full-blocks-in-memory.md): A follower that was behind full blocks could grow past 256 MiB

## Rules

**Open**

- [GA1](GA1-a-plan-too-old-to-sign-stays-open.md): Quay waits for a plan that is too old for any signer
- [K13](K13-overload.md): Past its capacity, Quay accepts withdrawals that are then late, and leaves requests unanswered for over 30 seconds
- [K39](K39-growth.md): Quay's state, and indexers' tables, grow for good
- [K57](K57-veto-and-absence.md): With the veto on, absent operators hold up deposits
- [N601](N601-fork-and-27-operators.md): Six sequencers and 27 operators can rob the vault, though an honest operator is running
- [NP1](NP1-no-deadline-takes-its-own-payout.md): A quiet bridge makes a second Payout in a block for withdrawals with no deadline
- [U16](U16-rotations-withhold-addresses.md): Rotations withhold addresses
- [U7](U7-deposits-refunded-unswept.md): Deposits refunded unswept

**A limit**

- [K24](K24-floods-hide-deposits.md): A flood of free openings can close an address that was never paid, and its deposit is then not seen until it is opened again
- [N2302](N2302-replaced-keys-and-old-addresses.md): Replaced sequencers keep their hold on old addresses

**Not a bug**

- [K44](K44-small-ones.md): A Claim that its operator has cancelled costs its stake, but not its bond
- [K65](K65-coinbase-deposit.md): On real Bitcoin, a coinbase paid to a deposit address would hold up its pool for 100 blocks
- [N2405](N2405-a-dear-payment-to-itself.md): At over 200 times normal fees, an operator's payment to itself can pay more than the rate that has lasted

**Fixed**

- [BC1](BC1-escape-of-small-lots.md): A withdrawal from the vault that needs over eight escape outputs is never paid
- [BC14](BC14-depositor-pays-for-an-escape.md): After an Escape, the next depositor pays many times its quote
- [BC3](BC3-small-deposits-pin-a-large-one.md): After a rise in fees, small deposits pin the large one that shared their Sweep
- [GE1](GE1-a-stolen-deposit-is-reported-as-refunded.md): A stolen deposit is reported as refunded
- [GE2](GE2-a-fee-that-the-wallet-never-showed.md): A deposit loses 59% to a fee that the wallet didn't show
- [K14](K14-later-deposit-takes-stakes.md): A later deposit can take the stake outputs that an earlier one waits for, which may leave that one to its Refund
- [K22](K22-receipt-out-of-approvals.md): A receipt whose 32 approved spends all name lost funding is stuck for good
- [K25](K25-forgotten-advance.md): A deposit that a reorg keeps out for days pays its depositor twice, at its lender's cost
- [K28](K28-unfinished-claims.md): Each cheating operator can hold a lot for a week, and with it a leaver's bond or a replacement
- [K3](K3-newcomer-and-older-lots.md): A newcomer can be repaid from an older lot only after a migration, which any of the lot's signers can refuse
- [K33](K33-withheld-sweep-is-slow.md): Burying a huge withheld Sweep can make one Quay block take 10 seconds
- [K53](K53-reorgs-through-a-window.md): With sealed Takes off, reorgs that remove every block of a claim's window let a false claim through
- [K54](K54-unsealed-takes-outbid.md): With sealed Takes off, bribed miners can steal lots, and small lots at a profit
- [K75](K75-simulation-excuses.md): The simulation still excuses a late payout after a lost mempool, and a stuck deposit or leaver after any fault or cheat
- [K76](K76-search-excuses-stranded-stakes.md): The search excused a stranded stake after any restart
- [LD1](LD1-advanced-and-minted-again.md): Advanced and minted again
- [LD5](LD5-one-large-withdrawal-shuts-out-the-rest.md): One withdrawal that no operator can afford has Quay refuse all others
- [MX1](MX1-retired-seats-block-the-deposit-keys.md): After an admission that needed retirements, the deposit keys are never made again
- [MX2](MX2-no-checkpoint-on-an-idle-bridge.md): Sequencers that lose their disks in turn on an idle bridge keep no attested checkpoint, so a light operator may never be repaid
- [MY1](MY1-a-mined-part-leaves-its-coins-promised.md): The coins of a mined partial Payout count as unspent until its operator reports again
- [MY2](MY2-two-withdrawals-get-the-last-coins.md): A batch with no deadline can take coins that Quay has just promised to a withdrawal with one
- [N102](N102-fast-clock-puts-off-timeouts.md): Once Quay's time is ahead of Keelchain's, no withdrawal can be reclaimed
- [N1100](N1100-coinbase-deposit-is-never-seen.md): A deposit that a coinbase pays is never seen
- [N1200](N1200-a-reclaim-during-a-deep-reorg.md): A reclaim during a deep reorg can return a withdrawal that is then paid
- [N143](N143-fast-clock-and-a-halt.md): While Quay's time is ahead, a halt puts a timeout off by more than its own length again
- [N144](N144-outage-taken-for-a-steady-pace.md): A second outage while Quay catches up starts a timeout before its request
- [N189](N189-false-claim-on-a-spent-lot.md): A false Claim that is mined just after its lot was spent costs no bond or seat
- [N2300](N2300-outbidding-a-sweep-that-is-gone.md): A large deposit pays to outbid a Sweep that a reorg has undone
- [N2301](N2301-empty-batches-keep-an-old-seal.md): An unpaid refill or opening of lanes keeps an old seal in use
- [N2403](N2403-no-deadline-waits-for-good.md): A withdrawal with no deadline is never batched while most lanes are moving, or behind one that nobody can afford
- [N2500](N2500-partial-payouts-read-as-a-stall.md): Quotes said that nobody pays, while operators made partial Payouts
- [N2700](N2700-rising-fees-hold-up-a-stake-tree.md): With the veto on, fees that keep rising leave an honest operator out of new lots
- [N2701](N2701-a-lagging-node-hides-a-cycle.md): One cheat can hold up an old batch for six blocks, if the only honest operator's node lags
- [N2801](N2801-stored-plans-dropped-for-nothing.md): A stored plan is dropped for a signer that its Sweep doesn't need
- [N300](N300-unused-nonce-called-spent.md): An unused nonce is called spent, so an unpaid payment counts as paid
- [N361](N361-burnt-withdrawals.md): A withdrawal to P2WSH, P2SH, P2PKH or a key off the curve is lost
- [N380](N380-withdrawals-after-a-deep-reorg.md): After a deep reorg Quay takes withdrawals that can be neither paid nor reclaimed
- [N551](N551-a-dear-payout-after-a-reorg.md): In one simulated history, an honest operator paid more than the simulation's books allow
- [N58](N58-a-reclaim-stops-the-split.md): By reclaiming a tiny withdrawal of its own, a cheat keeps a voided batch from being split
- [N580](N580-cutting-a-tiny-coin.md): An operator with only tiny coins panics when batches are neglected
- [N592](N592-no-room-with-idle-lanes.md): After a handover, Quay refuses withdrawals for want of room while nobody waits
- [N603](N603-false-graphs-after-a-rescue.md): Nine sequencers could leave operators with false graphs of migrated lots, and no alarm
- [N605](N605-donation-at-the-upgrade.md): A stake donation that was not buried at the upgrade was lost
- [N614](N614-no-deadline-took-all-the-room.md): Withdrawals with no deadline could shut out all that have one
- [N62](N62-giving-way-is-slow.md): Each pool that gives way looks at every deposit that is being signed
- [N79](N79-nobody-left-to-unsweep.md): If every honest key of an unmined Sweep's roster goes within its week, cheats can hold up a sequencer's replacement, and the deposits if it is then mined
- [N823](N823-replaced-key-accepts-a-seat.md): A key that was replaced can accept a seat for its account
- [N877](N877-the-same-lazy-coordinator.md): A cheat that proposes each new Keelchain block is given every migration
- [N879](N879-no-room-after-a-reorg-of-moves.md): A reorg during a handover leaves no room for withdrawals, though nobody waits
- [N881](N881-every-escape-vetoed.md): In one simulated history, a lot ends with no Escape left
- [N882](N882-a-migration-that-never-ends.md): In one simulated history, operators pay for migrations without end
- [ND1](ND1-a-coin-locked-behind-its-own-lane.md): After a reorg, a coin that is locked to a later batch can't pay the batch ahead of it
- [NR1](NR1-refusals-slow-a-busy-account.md): In an overload, each request of a busy account searches thousands of nonce runs
- [OT14](OT14-deep-reorg-across-the-upgrade.md): A deep reorg across the upgrade from rules 2 stopped the bridge for good
- [PC1](PC1-withdrawals-taken-while-blind.md): Quay confirms withdrawals while it can't follow Keelchain
- [QC1](QC1-replacement-lands-too.md): A payment and its replacement both land
- [QC10](QC10-free-opening-lands-twice.md): A free opening lands twice, and turns `fast` back on
- [QC7](QC7-replaced-hot-key-comes-back.md): A replaced hot key comes back and pays
- [QC8](QC8-thief-locks-out-the-next-hot-key.md): A leaked hot key locks the next one out for 30 days
- [R13](R13-older-deposits-fall-behind.md): After signers are starved, older deposits are minted later than newer ones
- [TA4](TA4-unaffordable-batch-keeps-an-old-seal.md): Unaffordable batch keeps an old seal
- [TD6](TD6-opening-from-before-the-upgrade.md): A free opening from under rules 3 can still land twice
- [TE1](TE1-padded-id-is-paid-twice.md): An id with leading zeros is paid by a file, and again by `--id`
- [TI1](TI1-another-sides-key-is-forgotten.md): A refounding forgot the key of another side's withdrawal
- [TI2](TI2-unkeyed-payouts-after-a-refounding.md): After a refounding, payouts that b1c5baa3 made were paid again
- [TK1](TK1-joins-drain-the-baton.md): Joins at high fees drain the escape lane's baton, and a large withdrawal then waits for good
- [TM1](TM1-a-refused-migration-reads-as-a-stall.md): Quotes said that nobody signs, while operators only refused a migration
- [TR1](TR1-traces-that-did-not-count.md): Sequencers on old images passed over a dearer Release, and a Take
- [TS1](TS1-sweeps-that-a-comeback-ignores.md): On old images, Quay resumes beside a Sweep that only a lost block explains
- [TW1](TW1-a-newcomer-starts-beside-its-twin.md): A sequencer that took its seat by a replacement started beside its running twin
- [TW3](TW3-a-bond-is-asked-for-an-old-key.md): After a rotation, the owner was told to send a bond to the old key
- [U28](U28-donations-are-lost.md): Donations are lost
- [U39](U39-a-lost-refund-stops-the-bridge.md): A lost Refund or donation stopped the bridge for good
- [V2](V2-migration-fees.md): Migration fees that can't be planned make slow blocks, and multiply the stake target
- [V3](V3-blind-admission.md): Free offers hide Payouts from Quay, which then confirms any number of withdrawals
- [V4](V4-a-batch-with-no-void.md): A reorg of one block leaves a batch a baton that can't pay for its Void
- [V5](V5-forgotten-refund.md): With production's settings Quay forgets a deposit before its Refund is buried
- [V8](V8-heavy-transfers.md): A valid block of transfers can write 151 MB
- [VP1](VP1-a-withdrawal-to-the-vault-is-lost.md): A withdrawal to the vault's own address is paid, and lost
- [WW3](WW3-no-standard-deposit-after-a-fast-one.md): No standard deposit after a fast one

## Sequencer and consensus

**Open**

- [JM1](JM1-sequencers-take-more-cpu.md): Sequencers take more CPU at the peak than in 0.3.0, so a crossing misses its target
- [N2102](N2102-policies-are-shed.md): Overload also sheds changes of policy and closings of keys
- [NR2](NR2-an-overload-passes-for-a-stall.md): An overload of crossings is shed too late, so its first requests wait over 10 seconds
- [U20](U20-no-block-after-a-power-cut.md): No block came for 45 s after every node was killed
- [U31](U31-backup-test-fails-now-and-then.md): The test of a backup with old blocks fails now and then

**A limit**

- [Q8](Q8-second-vote-after-a-lost-disk.md): A sequencer that lost its disk can vote to skip a view that it had voted to finalize
- [TD1](TD1-operators-stopped-first.md): If the operators stop before the sequencers, one absent member keeps Quay halted

**Fixed**

- [JR1](JR1-two-answers.md): Three cheats that take their streams back can keep an honest leader's block from a voter
- [JR2](JR2-short-honest-turns.md): Three cheats can cut every honest turn to about a second
- [JR3](JR3-haste-under-load.md): One cheat can have every leader make a block in each slot, even under load
- [K19](K19-trickling-leader.md): A leader that takes only a trickle of requests keeps its whole turn
- [K34](K34-forged-requests-use-the-trickle.md): In an overload, forged requests use up the few places that are left
- [K38](K38-free-duties.md): Cheating members that still serve can fill most of Quay's blocks with free duties
- [K59](K59-all-disks-lost.md): If every sequencer loses its disk, Quay halts for good though operators hold its blocks
- [N104](N104-operators-that-moved.md): Sequencers that are restored from backups drop blocks that running operators hold, if those have moved since
- [N124](N124-sound-blocks-set-aside.md): A sequencer whose start fails for a passing reason throws its sound blocks away
- [N140](N140-junk-unsweeps.md): One free request to store an Unsweep can use up a block's budget for duties
- [N146](N146-stale-operator-ends-the-wait.md): Sequencers that are all restored can drop confirmed blocks, if a stale operator answers before one that has moved
- [N151](N151-flood-piles-up-on-a-link.md): A peer that sends faster than a sequencer reads grows it by hundreds of MiB
- [N152](N152-audit-fails-on-load-shedding.md): The fault tests of Quay fail on a machine with a slow disk
- [N153](N153-questions-pile-up-before-their-answers.md): A peer's questions pile up while a sequencer is slow, and each is answered with a copy of a block
- [N203](N203-ready-with-a-stale-height.md): A sequencer's `/health` is ready with a stale height as it installs a snapshot
- [N2201](N2201-a-checkpoint-alone-resumes-nothing.md): Sequencers couldn't resume from a checkpoint whose log was lost
- [N265](N265-slow-start-false-alarm.md): A sequencer whose clock starts a few seconds slow raises `clock_wrong` once the clock is right
- [N266](N266-second-block-one.md): Sequencers with empty disks begin a second chain, though an operator that joined later has every block
- [N267](N267-recent-backups.md): Recent backups of every known member drop a confirmed payment that a newer operator holds
- [N2800](N2800-a-split-view-waits-out-its-timeout.md): With a few sequencers away, a leader that some pass over stalls Quay for 1.6 s
- [N281](N281-stalled-node-halts-a-notice.md): During an upgrade's notice, Quay halts if its quorum needs a sequencer whose Keelchain node is stalled
- [N320](N320-distant-sequencers-never-link.md): Sequencers that are 250 ms apart refuse each other's calls, and Quay halts
- [N33](N33-no-alarm-after-a-fast-start.md): A sequencer that was once started with a fast clock raises no alarm when its clock is later stepped up to 30 seconds ahead
- [N360](N360-no-estimate-stops-payouts.md): An operator whose node has no fee estimate pays nothing, and raises no alarm
- [N422](N422-images-of-disks-drop-blocks.md): Sequencers on old images of their disks drop confirmed blocks
- [N51](N51-ready-before-the-witnesses.md): Sequencers on backups of mixed ages are ready on an old state, though an operator holds newer blocks
- [N550](N550-slow-requests-in-a-storm.md): The start of a storm of false claims held Quay's requests for many seconds, with no sequencer at fault
- [N590](N590-a-halt-taken-for-overload.md): Quay takes the backlog of a fault for overload
- [N616](N616-a-flood-of-false-repeats.md): A flood of one kind could shut out the repeats of every other
- [N720](N720-pending-after-expiry.md): A request that had expired in a sequencer's pool was called pending
- [N722](N722-flood-takes-listeners-memory.md): A flood of calls could fill the memory that a relay keeps for listeners
- [N800](N800-a-backlog-too-large-for-any-turn.md): Far apart, one lost turn in a run of withdrawals stalls Quay for several more
- [N830](N830-damaged-votes-forgotten.md): A sequencer forgot that damage had taken its votes, and ignored its owner's consent
- [NW1](NW1-a-restarted-sequencer-stays-out.md): On slow disks, a restarted sequencer stays out for up to 13 Keelchain blocks
- [NW2](NW2-a-minority-passes-over-a-leader.md): A minority that passes over a leader leaves a bare quorum short of votes
- [NW4](NW4-a-stale-word-wakes-quay.md): A turn's last word of rest wakes an idle Quay
- [O3](O3-dust-stops-the-scan.md): Dust on an operator's address, and then a reorg or a restart, stops it for good
- [O4](O4-narrow-link.md): A node that is 16 heavy blocks behind Keelchain on a narrow link never catches up
- [O9](O9-node-comes-back-behind.md): A Keelchain node that comes back without its newest blocks ends the operator's process
- [OT10](OT10-a-seat-that-was-never-given.md): A seat that was never given
- [P75](P75-withdrawals-taken-without-keelchain.md): Quay takes withdrawals for 40 seconds after losing Keelchain
- [PC4](PC4-replacement-is-told-no-room.md): A replacement was told that an idle node had no room
- [PF1](PF1-second-genesis.md): Sequencers with empty disks start a second chain if the operators were restarted too
- [PF2](PF2-two-lost-of-four.md): The documented rule for lost disks forks a bridge of four sequencers
- [PF4](PF4-old-backups.md): Sequencers that come back from backups drop confirmed blocks that operators hold
- [Q10](Q10-halt-at-a-handover.md): At a handover, a small network with two faults can halt for want of blocks that its running nodes hold
- [Q2](Q2-private-notarization.md): A notarization that only one returning sequencer has seen halts Quay for good
- [Q4](Q4-no-snapshot-with-nodes-down.md): A relay gets no snapshot while a few of the nodes that it lists are down
- [Q9](Q9-backup-of-a-running-sequencer.md): A backup that was copied from a running sequencer may not start
- [QC12](QC12-free-flood-sheds-cancels.md): A free flood of openings shed cancels at a sequencer
- [QC5](QC5-slow-clock-and-no-alarm.md): A clock that is 4 s slow raises no alarm, and stalls Quay
- [QC6](QC6-damage-with-the-wrong-advice.md): Damage ends every start, with the wrong advice
- [R8](R8-mark-that-cannot-be-removed.md): A folder that lost votes can keep its mark
- [RS1](RS1-honest-leaders-lose-turns.md): On a bare quorum that is short of CPU, several honest leaders in a row lose their turns
- [TD3](TD3-empty-operators-pass-for-witnesses.md): Operators that hold no block pass for witnesses
- [TD8](TD8-early-holder-raises-no-alarm.md): A holder of dropped blocks that returns early can stall Quay with no `quay_forked`
- [TY4](TY4-known-terms-under-a-new-roster.md): A comeback ignores the Sweep of a returning depositor's next address
- [U13](U13-no-alarm-without-a-quorum.md): A sequencer without its original raises no alarm until nearly a quorum answers
- [U15](U15-one-peers-flood.md): One peer's flood can take the links' thread, and cheats' free duties can fill most of a block
- [U18](U18-lost-votes-pass-as-original.md): A folder that has lost its last votes counts as an original
- [U23](U23-a-stalling-leader-shrinks-the-budget.md): A stalling leader shrinks the budget
- [U30](U30-twins-refused-as-overload.md): The test of twins failed once, with a transfer refused as overload
- [U33](U33-two-tests-were-eased.md): Two tests were eased
- [U42](U42-shedding-tests-were-eased.md): Shedding tests were eased
- [V7](V7-junk-advances.md): Junk advances keep withdrawals out for 44 fees a block

## Signing

**Open**

- [A1](A1-crypto-bigints-advisory.md): The seal's arithmetic uses a library that has a timing advisory
- [LD4](LD4-old-address-needs-more-than-a-quorum.md): After a sequencer is replaced, older deposit addresses need more than a quorum
- [MU3](MU3-blips-left-a-member-out.md): `blips` left a sound member out for 22 blocks on a starved machine
- [U36](U36-one-block-behind-is-suspended.md): One block behind is listed as a spoiler

**Not a bug**

- [K55](K55-stale-signers.md): With sealed Takes off, signers that trail Keelchain by a day can seal a Sweep whose lot can be taken at once

**Fixed**

- [BC5](BC5-lag-stops-deposits.md): With slow blocks, two blocks' lag at the operators stops every deposit
- [BC7](BC7-laggards-suspend-sound-operators.md): Sequencers that lag suspend the operators that are up to date
- [K37](K37-handshakes-and-replays.md): Strangers can take every place for handshakes, and an overheard call can be replayed to the limiter
- [LD6](LD6-no-estimate-no-deposits.md): With no fee estimate and full blocks, no deposit is minted
- [LD8](LD8-lone-operator-a-block-behind.md): With slow blocks, one block's lag at the only live operator stops every deposit
- [MX3](MX3-strikes-for-awaiting-an-attestation.md): Attesters that withhold can have honest light operators struck, and left out of plans for hours
- [N2802](N2802-a-lost-node-passes-for-lag.md): A signer that has lost its Keelchain node is waited for as if it only lagged
- [N700](N700-a-block-behind.md): A member whose Keelchain node stayed a block behind was suspended, and did nothing
- [NW3](NW3-absent-signers-are-found-late.md): On a busy machine, an absent signer is found two or three blocks late
- [O8](O8-early-take-of-a-rotated-key.md): One sequencer sends a rotated key's lot to the retired wallet
- [TZ1](TZ1-a-new-sealer-looks-like-a-rewrite.md): After a plan takes another sealer, an honest snapshot is refused as rewritten

## Storage and syncing

**Open**

- [K60](K60-retired-keys.md): Nine keys of a past committee can stop or deceive a new client
- [K71](K71-limits-for-fixes.md): Some failing cases went into the limits unfixed, while the first trust row says that all five promises hold
- [N970](N970-ten-million-misses-its-limits.md): With ten million wallets, a sequencer that lost its disk can take 1.8 GiB, not 1.5, and a restart 5.1 s, not 5

**Fixed**

- [GH2](GH2-redb-backends-contract.md): A backend broke redb's contract
- [K31](K31-unnoticed-damage.md): Some damage to a node's files loses saved rows unnoticed
- [K32](K32-damage-ends-a-node.md): Some damage, or a crash during a disk fault, ends a node or keeps it from starting
- [N107](N107-no-founder-is-up.md): Once no founding sequencer is up, an operator's commands fail, and it can't come back from an empty disk
- [N125](N125-silent-after-a-start.md): An operator that has moved and just started is silent for 3 s, so restored sequencers drop its blocks
- [N135](N135-ready-while-replaying.md): A relay or operator that replays old blocks says that it is well
- [N149](N149-slow-link-stays-ready.md): A relay whose only link is slower than Quay stays ready while it falls behind
- [N175](N175-first-attempt-rejected.md): A payment that landed is reported as rejected, at its first and only attempt
- [N177](N177-damaged-checkpoint-distrusts-quay.md): One flipped bit in an operator's checkpoint leaves it distrusting an honest Quay
- [N187](N187-index-on-a-full-disk.md): An indexer that can't write its database raises no alarm
- [N220](N220-outage-skips-a-gap.md): After an outage of its database, an indexer's webhooks skip a gap that it could fill
- [N2200](N2200-a-lost-checkpoint-deletes-old-blocks.md): A lost checkpoint cost a node its old blocks too
- [N270](N270-damaged-log-distrusts-quay.md): One flipped bit in an operator's block log leaves it distrusting an honest Quay
- [N420](N420-expired-and-then-executed.md): A payment from before the upgrade is called expired, and then lands
- [N48](N48-old-state-on-offer.md): A stranger can keep every node offering a state that is days old
- [N49](N49-cheat-cuts-downloads.md): A sequencer that cheats can keep any node from finishing a snapshot
- [N50](N50-liars-make-a-quorum.md): Lying relays can make a follower ready on an old state, though it lists an honest node
- [N92](N92-kept-signer-loses-its-nonces.md): After 2,048 other runs on its account, a running operator or a kept wallet can make no request
- [N93](N93-two-programs-one-request.md): Two programs that share a key are both told that a payment landed, and one is made
- [N940](N940-a-snapshot-has-no-time.md): From a snapshot until its next block, a node judges requests with no date
- [N99](N99-stream-skips-blocks.md): The stream of blocks stays open while its node skips to a snapshot
- [OT1](OT1-no-last-state-after-a-restart.md): A halted bridge whose nodes restarted gave nobody its state
- [OT2](OT2-status-blocks-the-last-state.md): A download just before the halt hid the last state
- [PF10](PF10-missing-checkpoint.md): A node whose checkpoint file is missing exits at every start
- [Q1](Q1-empty-disk-stops.md): A follower with an empty disk stops for good if its first block is slow to come
- [Q3](Q3-ready-on-old-state.md): A follower calls itself ready on one stale node's word, and serves old balances
- [Q5](Q5-snapshots-cut-short.md): A stranger can keep any node from finishing a snapshot
- [Q7](Q7-lost-handover.md): A flipped bit in the newest handover wedges a follower, which then refuses to start
- [QC2](QC2-no-snapshot-on-a-thin-link.md): No snapshot ever finishes on a link under 8 Mbit/s
- [QC3](QC3-restart-forgets-outcomes.md): A sequencer that is away for half a minute forgets every outcome
- [QC4](QC4-relay-stuck-behind-a-long-run.md): A relay stops for good behind its healthy sequencer
- [QC9](QC9-relay-sheds-reclaims.md): A flood of transfers shed reclaims at a relay
- [S1](S1-streams-outside-the-limiter.md): One address stalls a node with streams of block updates, or of snapshots
- [ST3](ST3-unread-submissions.md): An unread answer to a submission kept an old state in memory
- [ST4](ST4-proofs-wait-with-a-block.md): Calls for a proof waited with their whole block in hand
- [ST8](ST8-streams-past-the-limit.md): The limit on listeners counted connections, not streams
- [TF1](TF1-late-relay-still-rejects.md): A relay that is over 3 s late still rejects payments that have landed
- [TI4](TI4-reading-a-folder-erases-its-log.md): `ceremony state --config` erased a sound log
- [U5](U5-lagging-node-rejects.md): A node that lags rejects requests which have landed, or could
- [U6](U6-rejected-and-then-landed.md): A client says "rejected" of a payment that a paused node lands later
- [U8](U8-no-outcomes-after-an-upgrade.md): After an upgrade a sequencer serves no earlier outcome

## Tests

**Open**

- [K73](K73-audit-excuses-late-withdrawals.md): The audit excused late withdrawals that an honest operator could have paid
- [K77](K77-loosened-tests.md): Some tests were loosened and never restored
- [K79](K79-undependable-scenarios.md): `advance-reorgs` needs a fast machine, three scenarios have passed with no block to spare, and `five-times-peak` passes only on a quiet host
- [K80](K80-runs-not-made.md): Not every scenario has been run on the final commit, nor a founded bridge at production's timeouts through power loss
- [N170](N170-one-disk-for-every-node.md): The fault tests fail when the one disk that all their nodes share is slow
- [N710](N710-far-apart-misses-its-limits.md): On three continents, with 3-second blocks, twice the peak narrowly misses its limits
- [N895](N895-replaying-a-flood.md): Operators that return after a flood pay nothing until they have replayed it
- [N950](N950-a-rush-outruns-one-machine.md): With an operator away, 3,000 deposits a block outrun one machine of 32 cores
- [U21](U21-three-scenarios-paid-late.md): Three scenarios paid late
- [U41](U41-tests-that-fail-under-load.md): Tests that fail under load

**Fixed**

- [K40](K40-shared-keelchain-node.md): A flood at a shared Keelchain node can make withdrawals and Challenges late
- [K72](K72-lost-record.md): One overload run reported promises 1, 4 and 5 broken, and its record was lost
- [K74](K74-second-checker-excuses.md): The second checker takes any read that fails under heavy load for a lawful refusal
- [N2601](N2601-a-closed-pipe-panics.md): A command panicked when its output was closed or full
- [N2602](N2602-second-checker-and-returned-fees.md): The second checker raised a false alarm at each returned fee
- [N370](N370-slow-syncs-make-deposits-late.md): With 30 ms syncs on every node, `bad-week`'s deposits miss their limit
- [N711](N711-a-burst-on-a-thin-quorum.md): When every quorum needs a thin link, a burst stalls Quay for far longer than its size explains
- [NB1](NB1-a-receipt-not-yet-made-called-lost.md): The audit calls a receipt lost, when partial facts have only put it off
- [NF2](NF2-ready-before-its-controls.md): The simulated Keelchain is ready before its controls listen
- [NF3](NF3-a-liar-that-led-by-chance.md): A lone equivocator led a view only by chance
- [OT17](OT17-a-commented-default-votes.md): A line shown as a default voted to halt Quay
- [TV2](TV2-debits-after-a-restore-have-no-customer.md): After a restore, the guide's back end never debits the customers paid since the backup
- [U32](U32-idle-tests-get-forty-minutes.md): A hung test was given forty minutes

## TypeScript client

**Fixed**

- [CN1](CN1-payments-skipped-at-a-page-break.md): `history.payments` skips payments at a page break
- [CN14](CN14-parts-share-one-request.md): The guide's rule for debits misses most of a large withdrawal
- [CN15](CN15-a-displaced-payment-counts-as-made.md): A Keelchain payment that was displaced counts as made
- [CN2](CN2-one-wrong-date-stops-a-wallet.md): One try with a wrong date stops a TypeScript wallet
- [CN5](CN5-settle-never-returns.md): `settle` never returns while one sequencer is cut off
- [CN6](CN6-two-gaps-stop-the-payments.md): Two indexers with different gaps stop `history.payments` for good
- [CN7](CN7-killed-as-it-forgets.md): A TypeScript payer that is killed as it forgets a payment pays twice
- [CN8](CN8-a-hidden-gap-pays-twice.md): `history.transfers` hides an indexer's gap
- [CN9](CN9-one-odd-transfer-stops-the-news.md): A transfer to bytes that are no key silences its sender's news
- [GF2](GF2-a-payments-time-is-unproven.md): TypeScript takes a proven payment's time on the indexer's word
- [N108](N108-resumed-as-rejected.md): The TypeScript `resume()` reports a payment that landed as rejected
- [N123](N123-salted-transfer-called-false.md): `history.prove` calls a transfer with a salt false
- [N131](N131-lost-answer-then-no.md): The TypeScript `send` reports a payment that landed as rejected, after a long outage
- [N148](N148-two-commands-one-txid.md): If Keelchain drops a payment that the wallet has reported, an equal one gets the same txid, and only one is made
- [N200](N200-given-up-and-mined.md): A payment that is given up and made anew can be mined beside its replacement, or can't be made anew
- [N223](N223-anchor-address.md): The TypeScript client pays the anchor address, which anyone can spend from
- [N224](N224-given-up-payment-unseen.md): The web wallet shows nothing of a payment that was given up, and can still be mined
- [N260](N260-payment-whose-coin-is-undone.md): The TypeScript and web wallets lose a payment in silence if a reorg undoes the coin that it spent
- [N262](N262-paid-anew-with-another-coin.md): A payment that is made anew can still be mined beside the one that was given up
- [N269](N269-holes-in-three-wallet-fixes.md): The fixes of N260 and N262 left a false notice, a payment that is forgotten, and a race that pays twice
- [N282](N282-notice-that-never-goes.md): The web wallet goes on inviting a payment that was made anew, if a reorg undid the stranger's coin that it had spent
- [N340](N340-no-estimate-burns-change.md): With no fee estimate, the TypeScript wallet gives its change to miners
- [N341](N341-reviewed-fee-not-kept.md): The web wallet signs another fee than it showed
- [N381](N381-closed-connection-after-signing.md): A TypeScript payment from many coins fails with "doesn't answer" on a slow machine
- [N412](N412-indexer-respells-a-sender.md): An indexer can change a proven payment's kind, or the spelling of its sender
- [N413](N413-displaced-payment-taken-as-made.md): The TypeScript client takes a payment as made once another program has spent its coin
- [N66](N66-one-payee-two-payments.md): The TypeScript wallet can pay twice when payments to one payee are under way together
- [N67](N67-padded-proof.md): A true but padded proof keeps a TypeScript program busy for many seconds
- [N770](N770-strangers-deposit-shown-as-own.md): A deposit that a stranger can take back is shown as the wallet's
- [N97](N97-payments-together.md): Two `wallet.pay` calls that are under way together both succeed, and one payment is made
- [N98](N98-another-page-on-keelchain.md): The web wallet lets a Keelchain payment that ended on another page be made again unawares
- [PR2](PR2-paused-payer-loses-its-lock.md): A paused TypeScript payer loses its lock, and pays twice
- [TB4](TB4-sped-up-payment-is-dropped-twice.md): A payment that was sped up is listed as dropped once for each version
- [TH10](TH10-the-most-leaves-no-fee-for-a-key.md): TypeScript's `withdrawalMax` leaves nothing for a key's fee
- [TH7](TH7-signing-drops-the-key.md): TypeScript's `signWithdrawal` drops its key
- [TJ1](TJ1-a-cancellation-hides-a-payment.md): The cancellation of one try hides another's payment
- [TJ4](TJ4-a-displaced-key-is-stuck.md): A displaced key can never be paid
- [TJ6](TJ6-no-fee-for-a-paid-key.md): `paymentFee` throws for a key that is paid
- [TN1](TN1-a-version-from-another-copy.md): `giveUp` of a payment that another copy has sped up cancels nothing
- [TN11](TN11-a-repeat-gives-a-payment-up.md): Repeating a keyed payment that another copy has sped up ends at `given_up`
- [TN14](TN14-giving-up-by-an-old-txid.md): `giveUp` by the first txid does nothing after `speedUp`
- [TN5](TN5-buried-at-one-block.md): After a reorg, `sent()` calls a payment that is 1 deep buried
- [TP3](TP3-a-strangers-coin-voids-a-deposit.md): A stranger's small coin voids a keyed fast deposit, and freezes the wallet
- [TP5](TP5-a-key-whose-parent-is-replaced.md): A key whose try lost its parent can be neither paid nor closed
- [TP8](TP8-a-closed-key-is-paid.md): A key that TypeScript has closed is paid afterwards
- [TT1](TT1-send-again-leaves-a-try-alive.md): `sendAgain` forgets a dropped try that can still be mined
- [TV5](TV5-a-doubt-names-no-request.md): TypeScript's second `MayHaveLandedError` names no request
- [TX5](TX5-an-unanswered-try-is-not-dropped.md): A try that had no answer is not listed as dropped, and its key pays twice
- [TX6](TX6-a-cancelled-try-is-said-to-have-landed.md): After `giveUp`, every payment says that the cancelled try has landed
- [U11](U11-a-liar-moves-the-cursor.md): A lying indexer hides a payment for good while the honest one is away
- [U26](U26-no-storage-pays-twice.md): With no storage, a retry after a crash pays twice
- [U27](U27-a-payee-paid-twice.md): A payee is paid twice by a mended amount, at a second address, or when a coin returns
- [UA1](UA1-a-repeat-silences-the-warning.md): After a repeated call, a payment that was given up lands with no warning
- [VP5](VP5-a-relay-hides-small-coins.md): A relay hides small coins, and the wallet doesn't say so
- [W1](W1-two-rejections.md): The TypeScript wallet forgets a rejected payment when another takes its nonce
- [W2](W2-quoted-amount.md): The examples sign the amount that a node's quote gives
- [W3](W3-huge-answer.md): One node's answer can exhaust a TypeScript program's memory
- [W7](W7-stuck-sweep.md): The TypeScript client takes an honest answer about a stuck Sweep for a lie
- [WW1](WW1-a-stuck-deposit-has-no-way-out.md): A stuck deposit has no way out
- [WW4](WW4-a-dropped-payment-shows-as-sent.md): A dropped payment shows as sent

## Wallet

**Fixed**

- [GB2](GB2-old-id-without-its-zeros.md): An id that b1c5baa3 paid as `007` is paid again as `7`
- [GC3](GC3-a-damaged-network-file-changes-the-prefix.md): A damaged network file silently gives a devnet's account a real network's prefix
- [H9](H9-false-announcements.md): Burning 10 coins on false announcements ends deposits for wallets behind a relay
- [JL1](JL1-an-old-state-ends-a-swap.md): A node that shows a past with no lock can make a swap's side give up
- [JL2](JL2-a-restored-claimer-forgets-its-secret-is-out.md): A claimer that has only its words can't tell that its secret is out
- [JL3](JL3-a-failed-look-at-the-mempool-hides-a-funding.md): A failed look at the mempool hides a restored funder's swap
- [JL4](JL4-a-maker-can-pass-off-an-old-swap.md): A maker can pass off an earlier swap as a new one
- [JL5](JL5-a-strangers-lock-never-ends.md): A stranger's lock can keep `swap finish` running, or fill a maker
- [K12](K12-escape-needs-a-bump.md): Above 40 times normal fees no Escape started, since no command bumped its transactions
- [K41](K41-dropped-deposit.md): A deposit made with `--no-wait` or on the web is not sent again if Keelchain drops it
- [MU1](MU1-killed-after-its-result-pays-again.md): A command that is killed after it has printed its result pays again when repeated
- [MU4](MU4-old-release-calls-a-wallet-damaged.md): Release 0.3.0 calls a wallet file damaged once this release has used it
- [MV1](MV1-a-claimer-can-pin-the-funding.md): A swap's claimer can pin the funding by its marker, and take it once the lock has returned
- [MV2](MV2-a-retried-swap-is-made-twice-or-never.md): A swap out that is asked for again can be made twice, or never
- [N111](N111-reclaim-stops-looking.md): `ferry wallet reclaim` misses a withdrawal behind 10,000 newer ones
- [N114](N114-padded-witness-burns-coins.md): One lying sequencer could make `reclaim --fee-rate` give nearly all of its user's coins to miners
- [N115](N115-good-void-replaced.md): `reclaim --fee-rate` paid 2 coins to replace a good Void with an older one
- [N116](N116-cheap-child-stops-bumps.md): A stranger's large, cheap child stopped `reclaim --fee-rate` in silence
- [N118](N118-bumper-keeps-spent-lots.md): `reclaim --fee-rate` paid for no other lot once the first that it chose had been vetoed or had paid someone else
- [N130](N130-two-payments-one-transaction.md): Two equal Keelchain payments are both reported as paid, and one is made
- [N133](N133-no-relay-under-exec.md): `ferry relay` doesn't start under `ferry devnet --exec`
- [N134](N134-deposit-of-an-evicted-address.md): `status --all` leaves out a swept deposit whose address Quay has dropped
- [N161](N161-two-commands-at-once.md): Two equal wallet commands that overlap both succeed, and one payment is made
- [N162](N162-two-psbts-one-coin.md): Of two PSBTs that are exported before either is sent, both are reported as sent, and one payment is made
- [N171](N171-many-coins-behind-a-relay.md): Behind a relay, the command line can't read a wallet that has some thousands of coins
- [N172](N172-pay-anew-for-ever.md): `status` tells its user for good to pay anew a payment that was made anew
- [N173](N173-psbt-stays-given-up.md): A PSBT that is broadcast again after a drop stays given up, and can be cancelled in silence
- [N197](N197-declined-payment-sent.md): A dropped payment that its user declined, or made another way, is sent by a later `pay --yes`
- [N198](N198-interrupted-deposit-dropped.md): Nothing says that Keelchain has dropped a deposit whose waiting was ended by Ctrl-C
- [N199](N199-made-payment-called-lost.md): `status` says that a payment will never be made, though a replacement has made it
- [N2103](N2103-words-alone-restore-too-little.md): Twelve words don't restore a wallet that acts for another account, or has an outside signer
- [N2104](N2104-a-hot-keys-all.md): A hot key's `send all` is rejected
- [N221](N221-balance-misses-change.md): `ferry wallet balance` misses change that is mined while it reads
- [N222](N222-no-lender-for-small-deposits.md): Wallets promise a lender for a deposit that none will take
- [N261](N261-barred-deposit-never-sent.md): A waiting deposit whose txid a reorg has barred fails at every rerun
- [N263](N263-given-up-unannounced.md): A command that is killed after it gives a payment up never says so
- [N2900](N2900-status-advises-a-bump-that-refuses.md): `status` advises a `bump` that refuses
- [N2901](N2901-a-second-refund-fails.md): A second `refund` exits 1 while the first waits at a higher fee
- [N3050](N3050-a-test-raced-the-payout.md): A test of the wallet raced the operator's Payout
- [N3051](N3051-a-test-raced-the-burial.md): A test of the wallet raced the burial of a Sweep
- [N330](N330-half-the-words.md): `restore` opens another wallet from words on two lines
- [N331](N331-all-spends-dust.md): `all` spends dust at a loss
- [N332](N332-estimates-that-are-guesses.md): The command line gives times and verdicts that it has no grounds for
- [N333](N333-retried-pay.md): A script that retries a finished command pays twice
- [N334](N334-fee-raised-unasked.md): A rerun or a waiting `deposit` raises its fee without asking
- [N410](N410-again-pays-an-id-twice.md): `--again` makes an `--id` pay twice
- [N411](N411-cancelled-id-called-paid.md): An `--id` whose payment was dropped or cancelled is called paid
- [N820](N820-stale-rotation-brings-a-key-back.md): A rotation that was written earlier brings a leaked key back
- [N885](N885-all-fails-with-many-coins.md): `all` fails in a wallet with over about 1,730 coins
- [N91](N91-again-erases.md): `--again` erases the record of an unfinished command, which then pays twice
- [N96](N96-status-omits-swept-deposits.md): `status --all` leaves out deposits that are swept and not yet minted
- [NL1](NL1-success-with-nothing-minted.md): `deposit` and `withdraw` exit with 0 though the coins never arrived
- [NL2](NL2-a-funding-that-cant-be-cancelled.md): A swap's claimer can take a funding that a reorg has made impossible to cancel
- [NL3](NL3-a-false-lock-id-holds-a-place.md): A funding that names a false lock holds one of a maker's places for two weeks
- [NL4](NL4-a-swap-stays-open-in-the-service.md): The wallet service shows a swap as open for good if the command line has finished it
- [NV1](NV1-unknown-called-not-arrived.md): `withdraw` says that coins have not arrived, when it can't tell
- [R6](R6-returned-withdrawal-counts-as-paid.md): `withdraw --id` succeeds after its withdrawal came back
- [S4](S4-forged-network-file.md): A network file with the true id and a forger's keys passes every check
- [TB1](TB1-released-wallet-is-damaged.md): A released wallet file that has used `--id` counts as damaged
- [TB3](TB3-new-id-takes-an-earlier-payment.md): A new `--id` pays nothing, and counts as paid
- [TB7](TB7-no-lock.md): A lock file that can't be written means no lock
- [TB8](TB8-interrupted-deposit-never-settles.md): A deposit that was left with Ctrl-C never settles
- [TH8](TH8-an-earlier-payment-passes-for-a-new-one.md): Through a lagging node, an earlier payment passes for a new one
- [TJ2](TJ2-a-cancelled-key-pays.md): A key pays after its displaced payment was cancelled
- [TJ3](TJ3-a-node-behind-the-funding.md): Through a node that is behind a wallet's funding, a mined payment looks undone
- [TJ5](TJ5-a-lowered-payment-is-called-never-made.md): A payment that another copy has lowered is called never made
- [TJ7](TJ7-a-refused-order-keeps-its-id.md): A refused order keeps its id
- [TJ8](TJ8-a-bump-repeats-a-buried-payment.md): Through a lagging node, `bump` signs a buried payment again
- [TN10](TN10-another-amount-under-the-id.md): An id that another copy paid with another amount is called paid in full
- [TN13](TN13-a-rejected-order-keeps-its-id.md): A `send` that was rejected keeps its id
- [TN2](TN2-cancelling-an-id-that-is-paid.md): An id that another copy has paid is cancelled, and called never made
- [TN3](TN3-a-displaced-cancellation.md): An id whose cancellation was dropped and displaced is called closed
- [TN4](TN4-a-lowered-payment-with-no-id.md): A `pay all` that another copy has sped up is called never made
- [TN6](TN6-two-orders-under-one-id.md): Two commands under one id leave the wrong order in the file
- [TN7](TN7-a-payment-called-its-cancellation.md): `cancel` names a dearer version of the payment as its cancellation
- [TP1](TP1-a-replacement-with-no-root.md): After a reorg, `bump` signs a keyed payment from fewer coins
- [TP2](TP2-an-adopted-payment-has-no-floor.md): A lagging node makes a payment that a restored wallet found look undone
- [TP4](TP4-an-address-from-before-the-wait.md): A keyed deposit pays the address that it took before its wait
- [TP6](TP6-a-displaced-try-holds-every-id.md): After a displaced try, every payment with an id fails until `status` is run
- [TP7](TP7-small-coins-stop-keyed-payments.md): A stranger's small coins stop a wallet's keyed payments
- [TT2](TT2-a-foreign-chain-raises-the-floor.md): One look at a longer, foreign chain makes the wallet call its own node behind
- [TV7](TV7-two-spellings-of-one-id.md): `--id 00101` and then `--id 101` can pay twice on Keelchain
- [TW2](TW2-a-lost-id-is-called-paid.md): After Quay loses blocks, a repeated `send --id` exits 0 and pays nothing
- [TX3](TX3-an-interrupted-withdrawal-in-lost-blocks.md): After lost blocks, an interrupted `withdraw` takes a stranger's payout for its own
- [TX4](TX4-a-released-payment-has-no-floor.md): A payment from b1c5baa3's file gets a floor only from `status`
- [TX7](TX7-a-floor-above-the-tip-passes-for-silence.md): A repeated `--id` is called paid while Quay is below the wallet's floor
- [VP4](VP4-a-byte-order-mark-in-json.md): A byte-order mark makes a JSON file unreadable
- [W10](W10-status-without-quay.md): With Quay down, a restored wallet's `status` misses a refundable deposit
- [W12](W12-command-line.md): Seven lesser faults of `ferry wallet`
- [W5](W5-again-twice.md): A command with `--again` pays twice when it is repeated as its error advises
- [W9](W9-words-in-clear.md): `encrypt` can leave a wallet's words in the clear
- [WW2](WW2-a-restored-wallet-cant-bump.md): A restored wallet cant bump

## Wallet service

**A limit**

- [TE2](TE2-old-failed-row-is-not-retried.md): A file's row that failed under version 1 is never tried again

**Fixed**

- [EX1](EX1-feed-renumbered.md): A transfer of nothing renumbers the feed
- [EX10](EX10-dates-as-ids.md): Dates as ids are refused only in English
- [EX11](EX11-fast-clock-strands-a-payout.md): A fast clock strands a payout
- [EX12](EX12-refund-misses-customers.md): The refund wallet can't refund a customer's deposit
- [EX13](EX13-two-databases-share-nonces.md): Pending payouts hide another database's payments
- [EX14](EX14-address-given-twice.md): A restored database gives one address to two customers
- [EX15](EX15-replaced-key-signs-reserves.md): A replaced key answers a new challenge
- [EX16](EX16-hung-indexer-stalls-the-feed.md): A hung indexer stalls the feed beside a sound one
- [EX2](EX2-failed-row-paid-later.md): A key that a call was told had failed is paid
- [EX3](EX3-paid-called-failed.md): The steps for a restore call paid payouts failed
- [EX4](EX4-restore-pays-a-failed-payout.md): A restore pays a payout that was cancelled
- [EX5](EX5-standby-is-blinded.md): One start with `--lost-payouts` blinds a standby
- [EX6](EX6-python-error-after-a-payout.md): Python says that a call changed nothing, and it paid
- [EX7](EX7-same-order-gets-409.md): A withdrawal that a file paid gets 409 for the same order
- [EX8](EX8-data-left-in-the-log.md): After a clean stop, the data isn't in the database's file
- [EX9](EX9-unproven-transfer-stops-the-feed.md): One transfer with no proof stops the feed for good
- [GB1](GB1-refounded-feeds-share-numbers.md): Two backups of a refounded bridge's first feed give one number to different entries
- [GB3](GB3-a-failure-comes-late.md): A payout that Quay rejects sometimes fails 4 s late
- [GB4](GB4-small-payment-is-never-listed.md): The service never shows a payment that is too small to sweep
- [GB5](GB5-a-stop-leaves-the-file-incomplete.md): A clean stop during a backup leaves SQLite's file incomplete
- [HW1](HW1-an-indexer-shifts-the-numbers.md): A lying indexer shifts the feed's numbers
- [LD7](LD7-statement-fails-after-replacements.md): After sequencers are replaced, a new statement fails `verify`
- [N101](N101-paid-in-part.md): `pay-csv` prints "paid" for a row of which only the first part was paid
- [N1600](N1600-old-transfer-of-nothing-renumbers.md): A rebuilt feed is renumbered if b1c5baa3 numbered a transfer of nothing
- [N2101](N2101-a-deleted-account-in-a-gap.md): A feed passes a gap in which its account was used, emptied and deleted
- [N342](N342-pay-csv-pays-again.md): `pay-csv` pays a file again once it is renamed or saved by a spreadsheet
- [N760](N760-proof-calls-deadlock.md): Eight calls at once for transfers' proofs hang, and hold up all of that caller's history
- [N821](N821-leading-zeros-paid-twice.md): An id with leading zeros is paid once by a call, and again by a file
- [N822](N822-database-ahead-pays-twice.md): A database whose last payouts failed doesn't notice another
- [N824](N824-memo-commands-the-terminal.md): A stranger's memo can rewrite a statement on the terminal
- [N961](N961-ids-of-another-history.md): An `--id` pays twice beside a database of ids from another history
- [R1](R1-second-database-pays-twice.md): A second database still pays a key twice
- [R12](R12-pay-batch-never-ends.md): `pay-batch` never ends once its key is replaced
- [R2](R2-documented-recovery-pays-twice.md): The documented recovery pays twice
- [R4](R4-old-gap-stops-the-feed.md): A gap from before an account existed stops its feed
- [R5](R5-liar-stops-the-feed.md): A lying indexer stops the feed beside an honest one
- [R9](R9-one-nonce-blinds-the-check.md): One nonce blinds the check of databases for good
- [ST2](ST2-endless-answer-from-an-indexer.md): An indexer's endless answer filled the wallet service's memory
- [ST9](ST9-a-lasting-refusal-says-retry.md): A refusal that was for good said to try again
- [TB5](TB5-top-up-stops-the-feed.md): A top-up in a withdrawal's block stops the feed for good
- [TB6](TB6-unquoted-comma.md): `pay-batch` pays 2 coins for an unquoted `2,500`
- [TE3](TE3-migration-under-a-running-service.md): A migration strands a running old service's payouts
- [TE4](TE4-old-payouts-are-forgotten.md): A month after the upgrade, a new database pays old keys again
- [TE5](TE5-lagging-indexer-strips-a-payment.md): One 404 from a lagging indexer strips a payment's memo for good
- [TH1](TH1-erased-details-pass-unnoticed.md): `verify` says nothing of payees and fees that a statement leaves out
- [TH2](TH2-times-and-numbers-as-ids.md): Ids that a spreadsheet saves as times or numbers are paid twice
- [TH3](TH3-results-are-paid-again.md): `pay-batch` pays its own file of results
- [TH4](TH4-forgotten-nonces-excuse-a-gap.md): After 30 days, a rebuilt feed crosses a gap that hides payments
- [TH5](TH5-deep-reorg-fails-payouts.md): A deep reorg that mends itself fails withdrawals for good
- [TJ9](TJ9-other-digits-as-ids.md): Ids in other digits, and formulas, are paid twice
- [TN8](TN8-addresses-before-the-trial.md): The wallet service gave addresses of an outside signer that had signed no trial
- [TN9](TN9-the-rest-of-a-file-unasked.md): `pay-batch` paid the rest of an interrupted file unasked, and showed its cost as 0
- [TV1](TV1-a-returned-withdrawal-has-no-reference.md): A returned withdrawal reaches the feed with no reference
- [TV3](TV3-key-reused-after-a-payment.md): Python's `pay_all` raises `KeyReused` after it has paid an order of that call
- [TV4](TV4-a-quote-swallows-short-rows.md): `pay-batch` skips the rows after an unclosed quote, if they lack their last cells
- [TX2](TX2-a-later-quote-joins-two-rows.md): A later row's quote joins two rows, and a postal address is refused
- [TX8](TX8-the-example-crashes-on-its-old-books.md): The example exchange crashes on the books that b1c5baa3's example wrote
- [U12](U12-hidden-payments-cancel-out.md): An indexer can hide two payments that cancel out
- [U17](U17-a-replaced-key-takes-refunds.md): A replaced key takes refunds
- [U2](U2-restored-database-pays-again.md): A restored database pays a pending or forgotten key again
- [U3](U3-two-databases-at-once.md): Two databases that take the same keys at once both pay
- [U4](U4-restored-wallet-pays-an-id-again.md): A restored wallet pays a used `--id` again
- [UB1](UB1-the-service-exits-while-quay-is-down.md): The wallet service exits if it is started while Quay is down
- [VA1](VA1-standby-pays-old-keys-again.md): A standby that is upgraded before its primary pays keys again
- [VA2](VA2-restore-pays-an-old-failure.md): A restore pays a payout that had failed under b1c5baa3
- [VA3](VA3-restored-feed-skips-a-credit.md): A restored feed reuses numbers, and a credit is skipped
- [VA4](VA4-old-file-is-paid-unasked.md): A file that b1c5baa3 left unfinished is paid unasked
- [VP2](VP2-invisible-character-makes-a-new-id.md): An invisible character makes a new id, which is paid again
- [W1](W1-standby-credits-nobody.md): After a failover, a deposit is credited to nobody
- [W2](W2-healthy-through-a-halt.md): The service is healthy through a halt, and with overdue payouts

## Watcher

**Open**

- [K30](K30-hung-disk.md): A disk that hangs stops a node's Challenges and Vetoes
- [U40](U40-what-a-captured-quay-can-hide.md): What a captured quay can hide

**Fixed**

- [N185](N185-mirror-of-another-bridge.md): A watcher or an operator whose `data_dir` was used for another bridge is healthy, and guards nothing
- [N202](N202-false-graph-lost.md): An operator that restarts on a full disk raises `graph_lost` against an honest Quay
- [N591](N591-storm-on-eight-cores.md): On a busy machine, Challenges fall ever further behind a storm of claims

## Web app

**Fixed**

- [CN4](CN4-coin-index-loses-a-mined-coin.md): A relay's index of coins loses buried ones
- [GC4](GC4-stuck-payments-in-the-web-wallet.md): Some stuck Keelchain payments have no way out in the web wallet
- [N109](N109-due-beyond-a-page.md): The web wallet's notice of what can be taken back counts only the newest 20 withdrawals
- [N112](N112-evicted-address.md): An open web page never opens its deposit address again after Quay has evicted it
- [N179](N179-browser-test-waits-for-no-event.md): A browser test now and then waits for an event that never comes
- [N186](N186-confirm-deposit-withdraws.md): The web wallet's "Confirm deposit" can make a withdrawal
- [N343](N343-web-wallet-says-false-things.md): The web wallet states things that are false
- [N64](N64-another-page.md): The web wallet says nothing of a payment that ends while its user is on another page
- [N886](N886-relay-refuses-a-large-payment.md): A relay refuses a payment from over about 1,220 coins
- [N960](N960-proxys-404.md): Clients take a proxy's 404 for "not found"
- [S2](S2-unread-parameters.md): One call to a relay makes the private Keelchain node behind it take a gigabyte
- [S9](S9-vault-counted-too-early.md): A Keelchain node that is one block late makes a relay report a short vault for a whole block
- [ST7](ST7-ferry-web-drops-the-cursor.md): `ferry web` drops a stream's cursor
- [TH9](TH9-ferry-web-stays-with-a-401.md): `ferry web` stayed with a node whose proxy answered 401
- [U19](U19-ferry-web-and-a-new-sequencer.md): `ferry web` couldn't reach a replacement sequencer
- [W11](W11-withdrawn-address.md): An open page keeps showing a deposit address that is no longer safe
- [W13](W13-words-in-a-quote.md): A node's quote can put words on the page that confirms a withdrawal
- [W6](W6-reload.md): After a reload the web wallet hides a payment that it is still sending
- [W8](W8-odd-taproot.md): A withdrawal to a taproot address that is no point makes the account unreadable in TypeScript
- [WW5](WW5-one-tab-stays-unlocked.md): Locking the wallet leaves it open in other tabs
- [WW6](WW6-six-tabs-hang-a-payment.md): With six tabs open, a payment hung
- [WW7](WW7-stale-notices.md): The web wallet kept notices that were no longer true
- [WX1](WX1-explorer-hides-a-standstill.md): The explorer hid a standstill
- [WX5](WX5-explorer-omits-a-refund.md): The explorer showed neither the amount nor the fee of a refund
- [WX6](WX6-lenders-console-hides-a-halt.md): A lender's console hid a halt
- [WX7](WX7-an-escape-shown-as-a-cheat.md): The overview showed Quay's own vetoed Escape as a cheat's claim
- [WX8](WX8-pages-with-wrong-words.md): Pages had wrong words
