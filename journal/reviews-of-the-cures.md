# Reviews of the cures

Independent reviews, each of one area with one aim. A finding is proven by a test unless it says that it is reasoned.

## Credit and the second lock

The aim was to get more out than was paid in: as 39 operators and 3 sequencers, and then as 6 to 8 sequencers on a fork. Both findings need the fork. Their tests are in `crates/protocol/quay-state/tests/bridge/forks.rs`.

**A side could miss the rogue seal (high, fixed).** While Quay caught up, each set of facts took a new height even if spends were left over, and facts look back only `refund_blocks`. So cheats stall
one side, and mine the other's Payout behind some 288 Refunds that each end enough lapsed plans to fill a block's budget. The Payout leaves the view unread, no receipt is frozen, and
100 coins took 200. Now Quay stays at a height until its spends are done. The test, `a_side_that_catches_up_through_a_flood_of_spends_misses_no_rogue_seal`, pads its plans; real ones would take about 144,000 deposits of 0.001 coin (derived).

**Six sequencers and an operator still rob a lot, through an Escape (high, [fixed](announcements.md)).** The honest operator was meant to veto it. But one accusation leaves it out of a lot's signers, and Quay stores graphs unverified. The side that it follows
stores junk, the other stores the true graph, and both mint. The other side escapes the lot and seals a harbour payout, which the thief holds until the first has credited its Payout of the same balance. A deposit of 101 coins
took 200, half of it a lot that the honest operator had signed. The test is now `a_balance_is_paid_once_through_an_escape_that_the_honest_operator_cant_veto`.
It needs the veto off, and a fork that lasts `escape_blocks`, two weeks in production, with Quay's claim in plain sight.

- Verifying the graph is not enough: one side can roll such a lot into one that the other never hears of (reasoned).
- The cure is to make the sides compete for an output first (reasoned). Before each harbour batch, Quay would spend the harbour's baton by a Void that states the batch's amount, and approve the payout only once that is buried with no rogue seal.
  Another side then has either set as much aside or frozen its receipts.

**What held, by reading.** One id read as two kinds of spend, or at two values. Receipts passed off as funding. Every order of Release, Take, Challenge, roll and stake in one block, with the lock on and off. The stake's leaf beside the lot.
Early Takes, and stored seals after a replacement. Bonds across rotation, leaving and ejection. Getting below `seats()` with no stand-ins. Removing the watch on a baton, or a rogue seal's alarm.

## The work in a block

The aim was to halt Quay or starve someone: as a stranger, or as 39 operators and 3 sequencers. The tests are in `crates/protocol/quay-state/tests/bridge/budgets.rs`, but for the second, which is in `crates/roles/sequencer/src/pool/tests.rs`.

**One sequencer could keep every new deposit address out (high, fixed).** Duties go first in a block, and shared one budget with `OpenAddress`. Twenty free, refused `StoreGraph`s used it up, in honest leaders' blocks too. All they need is a plan
whose graphs Quay verifies, which any deposit to an address from before a rotation makes. Now duties and users have a budget each, together a quarter more than the one was: `one_sequencers_duties_keep_no_new_address_out`.

**Cheats' old accounts could keep every honest duty out (high, fixed).** Each key that ever sat has a free queue, and blocks took the queues in the order of their accounts, which cheats choose. With 5 KiB duties about 170 fill a block,
and 39 operators have 195 after a month of rotating (derived). Now the queue that has gone unserved for longest is first: `a_member_is_served_however_many_sort_before_it`.

**A block of refused Releases took 5.2 s (medium, fixed).** A cheating coordinator can give each of its lots other signers. Past 256 such sets the cache of covenants was emptied again and again, and each miss took 1.7 ms that no budget counted.
Transactions that pose as Claims would have slowed the facts in the same way, which no leader can skip (reasoned). Now no lot's covenant is forgotten: `no_lots_covenant_is_derived_twice`.

**A flood of addresses could starve the search for earlier payments (low, fixed).** A block could open more than the 2,048 that the next looks up, lowest key first. Now it opens about 2,200 and the next looks up 3,072: `a_block_opens_no_more_addresses_than_the_next_looks_up`.

**Open, all low and reasoned.** Each old account can still hold 4 MiB of every sequencer's pool. Burying a receipt is charged the same however many approved spends it has. Batches are cut, and late plans given up, on a Keelchain block's first facts even if its
newest spends are left over, which can cost a block or a signing. Someone who pays 16,384 larger outputs to an address and opens it late can push a deposit out of the facts, to be refunded.

**What held.** A full block of each of five duties took at most 186 ms with 40 operators. By reading: every task's cursor moves on, spends keep the chain's order and no transaction is split, nothing that a node caches changes a result,
and small pools can't hold a deposit for more than a Keelchain block or two.

## Wallets and clients

The aim was to make a wallet pay twice, or show what is false: as lying nodes, with a retired committee's keys, or by a user's ordinary slips.

**Two terminals paid twice (medium, fixed).** Each command read the wallet's file once, and wrote its own copy back. A `deposit` that waits an hour for its mint so erased the record of a `send` that was interrupted meanwhile,
and the rerun paid again. A command now holds a lock on the file, lets go while it waits for blocks, and then reads the file anew: `a_command_that_waits_in_one_terminal_undoes_nothing_that_was_done_in_another`.

**A retry loop paid twice (medium, fixed).** One node keeps a request that was rejected for an overdraft, and lands it when the coins come. The next run failed with "landed after all" and forgot it, and the run after that paid.
The wallet now keeps the rejected requests, and takes the one that landed as this command's result: `a_command_that_is_tried_until_it_succeeds_pays_once`.

**Retired keys still deceived a client that asked an honest node (medium, fixed).** `refresh` ended once 9 of the first 12 URLs had answered, and those are the retired committee's own. It now hears every node that answers within
0.75 s of the last sequencer, so a node that hangs costs each command that long: `nor_do_they_when_they_are_most_of_its_first_choices_and_the_nearest`.
`refund` never refreshed, and saved whatever handovers one node showed it (reasoned; it now refreshes).

**The TypeScript client kept the first handover that it was shown (medium, fixed).** A false one made every honest node a liar for good. It now asks all nodes for a rival first, and stops if there is one:
`a handover by retired keys is not kept while any node shows its rival`.

**One sequencer could freeze a page (low, reasoned, fixed).** Reads stay with a node while its proofs hold, and the web app never asked the others how far Quay had come. It now does so every minute.

**A rerun paid again once the first request's block was pruned (low, fixed).** The wallet said "landed after all" once and forgot it. No node can say whether that request was accepted or refused, so neither paying nor claiming success is right.
The payment now stays in the file, and its command fails until it is given `--again`: `a_payment_that_may_have_landed_long_ago_is_made_again_only_when_asked`. In TypeScript the error stays until it is dismissed.

**The record of an interrupted command never expired (low, fixed).** The same command weeks later paid nothing and exited with 0. Dropping old records would pay twice for a late rerun, so after a day that too needs `--again`:
`a_command_that_was_interrupted_weeks_ago_does_not_pass_for_a_new_one`.

**A deposit that Keelchain dropped was waited for without end (low, fixed).** It is now sent again from the same coins, at the going fee if that is higher, so only one version can be mined. Running the command again does the same for one that is stuck:
`a_deposit_that_keelchain_drops_is_sent_again_at_the_going_fee_and_minted_once`.

**The TypeScript client didn't follow a seat to its successor (low, fixed).** It had no verdict on a rejected request once 9 founders were gone: `it calls a replaced sequencer's successor, and still does after a restart`.

**Open, all low and reasoned.**
- A deposit that was made with `--no-wait`, or from the web app, is not sent again. Its coins stay in the wallet.
- A client whose honest nodes are all slower than that wait keeps a false handover until its file or storage is made anew.
- A page may call only its own server, and one with no copy of Quay passes calls to the URLs in its network file, not to successors.

**What held, by reading.** A kill at each step of `send`, `withdraw` and `deposit`. The count of refusals, with 3 sequencers and 39 operators lying. The floor across handovers, and reading one's own writes.
The list of withdrawals when one in its middle is forgotten. Every spelling of an account. The CSV payer's journal.

## Failing disks

The aim was to make a node lose what it had saved and go on as if it hadn't. The tests are in the operator's `second_graphs.rs`, and in the store's and the replica's `damage.rs`.

**A crash could leave an operator without the graph of a lot that it had signed (high, fixed).** It saved graphs before signing only for rolls, and not even then if it signed as a rescuer. Others reached its disk up to 5 s later,
through the mirror. Worse, the mirror could be ahead of the replica: after a crash a captured Quay could give a number to a second lot, whose graph the mirror would never copy. Twelve sequencers could then claim that lot unopposed
(this last step is reasoned). Now every signature on a Sweep passes one gate, which saves the graphs and refuses a number that is taken. It costs a synced write for each plan, and two derivations of 0.4 ms beside the 14 ms of signing a lot.
Tests: `a_crash_just_after_it_signed_a_sweep_does_not_cost_it_the_graph` and the two after it.

**The log was pruned for a checkpoint that was only in memory (medium, fixed).** A disk that is nearly full takes blocks, which reuse pages, and no checkpoint. After a restart the files didn't fit together, the node refused to start,
and its state was gone. Sequencers with disks of one size could all get there together (reasoned). Test: `no_block_is_dropped_for_a_checkpoint_that_is_only_in_memory`.

**One bit and a crash undid a commit unnoticed (medium, fixed).** redb takes a damaged last commit for a torn one and goes back, so the store said that it was whole. A bit in an older page cost all 200 rows of the test.
The logbook and the mirror now commit in two phases, with redb's quick repair, and lose one row and say so. The replica doesn't pay that second sync, since its rows can be fetched again. Test: `a_bit_that_flips_after_a_crash_costs_one_row_and_undoes_no_commit`.

**A damaged logbook signed a second graph (medium, fixed).** Nothing read its mark of loss. Now it signs no graph, and raises `disk_failed`, until its owner creates a file. With the veto on, deposits wait for that.
Test: `with_a_damaged_logbook_it_signs_no_graph_until_its_owner_accepts_the_loss`.

**A disk that hung raised no alarm (medium, fixed for writes).** The check each second never touched the store, and had no time limit. Tests: `saving_back_waits_for_a_write_that_hangs`, and the node's `a_disk_that_hangs_raises_an_alarm`.

**Rows written to a deleted file counted as saved (low, fixed).** Now the store checks that its file is still at its path, and writes it again. Test: `a_file_that_is_deleted_under_an_open_store_does_not_count_as_saved_and_is_written_again`.

**Nor did a read that hung (low, fixed).** The check each second now waits for the reads that began before it, and holds up no later one. The watcher also read its mirror on the thread that raises the alarm, and no longer does.
Test: the store's `and_for_a_read_that_hangs_while_other_reads_go_on`.

**A graph that damage took, and that Quay wouldn't give again, was missed in silence (low, fixed).** Nothing said which rows had been there. Each lot is now also listed in a table on other pages, at about 50 bytes beside its graph's 8 kB,
and a listed lot with no graph raises `graph_lost`. An alarm for any damage would have been simpler, and would have woken someone for what an honest Quay mends in seconds. Test: `a_graph_that_damage_takes_raises_an_alarm_until_quay_gives_it_again`.

**A logbook that was deleted while the node was down read as new (low, fixed).** The mirror now notes that the logbook has entries, and an empty one then counts as damaged. A wholly empty disk still reads as new, since a key
and a configuration file must be enough to come back. Test: `nor_with_a_logbook_that_was_deleted_while_it_was_down`.

**Open, all low and reasoned.** Damage that takes both a graph and its listing goes unnoticed. A flip of the bit in redb's header that picks the commit still undoes one.
A disk that fails every read for a while costs all of a file's rows, though the file is kept as `.damaged`.
A crash while only one of the replica's two files is in memory, just after a snapshot or a handover, can still make the node refuse to start. It names the remedy.

**What held, by reading.** A kill at any point of a salvage or of saving back leaves the old file or the new, with its mark of loss. Nothing is signed on rows that are only in memory, and the engine prunes no block that isn't on the disk.
No row is served without its checksum.

## Bytes from peers and strangers

The aim was to halt Quay, freeze a follower or fill a node. All four findings had one cause: [the cure](hostile-peers.md) charged for what a party sends, and not for what it asks for or how long it sits.

**Cheats that sat on a node's room froze its followers (high, fixed).** Room was taken only from a party that held twice as much at that moment. With 39 addresses and 3 sequencers holding equal weights, no answer over half a MiB
could leave, and a run can't be split. One operator alone, with the weight of 32 addresses, would have stopped any run over 2 MiB, and 39 would have kept a signer's first call out (derived). Now greed is memory over the last 25 s,
it outlasts a reconnection, an operator weighs as one address, and the API's snapshots come in 192 KiB chunks: `relay`'s `crowds::cheats_that_sit_on_all_of_a_nodes_room_dont_keep_a_large_block_from_a_follower`.

**One address held every follower back (high, fixed).** Reads of blocks had one queue for all. Behind 8,000 calls for an old block, three new ones took 19.6 s to reach a follower, and a second is enough to bench an operator.
Now a party has 8 places in that queue, and they take 0.03 s: `crowds::a_stranger_that_asks_for_old_blocks_by_the_thousand_doesnt_hold_up_a_follower`.

**Three sequencers kept a fourth from ever getting a snapshot (high, fixed).** Their questions filled the one queue that the links have for a channel, so a sequencer with an empty disk got no answer from anyone. The three could then halt Quay by not voting.
Now peers take turns, and it is back in 6 s: `cluster_quay`'s `questions::questions_about_snapshots_dont_keep_a_sequencer_with_no_disk_from_getting_one`.

**A question of 42 bytes fetched 4 MiB, 500 times a second (medium, fixed).** The block was the cheat's own, and never proposed. One cheat grew a victim by 321 MiB, and could have filled its link (reasoned).
Now a peer is sent at most 16 MiB of answers a second, and it grew by 88: `questions::asking_for_a_full_block_again_and_again_neither_halts_nor_grows_a_sequencer`.

**Open, all reasoned.**

- Medium: cheats that fill a node's room only for instants, while a large run is leaving, build up no history and can have its follower hung up on. Some hundreds of addresses that sit can still keep large runs in, and some thousands a member's first call.
- Low: the bounds are for each party, so several sequencers together can pass 256 MiB, and a lying node's longest run still takes 177 MiB to decode. [One leader's full blocks, slow readers and the links' queue](hostile-peers.md#full-blocks-and-the-links) are closed.
- Low: two networks of strangers can take all 1,024 places for handshakes on a peer address that has no firewall. Whoever overhears a signed call can pose as that member to that node's limiter.

**What held.** `growth::` passed 12 times in 12 on 8 cores, at 182 MiB at most. Its one failure was on code from before a head was charged as it is parsed, when headers took up to 314 MiB.
By reading: a body in another encoding gets no vote, a leader can't ratchet honest clocks ahead, and a replayed handshake reserves nothing for its peer. Slow links were not tried.

## Users' transactions in the mempool

The aim was to freeze a user's money, with a mempool that stays full: as a stranger, as 39 operators or as 3 sequencers. The tests are in `crates/roles/operator/tests/attacks`.

**A Payout on a cheap parent was never outbid (high, fixed).** Funding must be confirmed when a Payout is sealed, but a reorg can undo that. Operators took the better of a rival's rate with its ancestors and its rate with
its descendants, and with no child the second is its own. So a Payout at 17 times the going rate, on a parent of 9,900 vbytes that tenfold fees had left behind, looked sure to be mined. It was still waiting after 46 blocks.
A rival with a parent now counts at their joint rate: `a_payout_on_a_cheap_parent_makes_no_withdrawal_late`.

**Cheats could push honest deposits to their Refund (high, fixed).** If the honest operator joined later, cheats hold every key of an older address. They pay one in each block, and park a spend of that deposit that no Sweep can
afford to replace. All who shared its pool were retried with it until they timed out. Now a pool that twice the going rate didn't get mined is split by roster: `a_deposit_that_cheats_can_spend_holds_up_no_other`.
Splitting at once would have been wrong, since only the whole pool can outbid a Sweep that is merely stuck.

**A stranger could strand a deposit in a stuck Sweep (medium, fixed).** It opens an address that it paid 100 times, 276 blocks ago. Those deposits join one pool and are then too old for another, so if fees rise the honest one
can't outbid the first Sweep alone. Retries now go on until two blocks before the timeout: `deposits_that_are_nearly_timed_out_leave_no_other_in_a_stuck_sweep`.

**Open, all low and reasoned.**
- A parked spend of an old address's deposit still costs its pool two more tries, about 6 blocks, and nearly four times the going rate. Honest deposits to that same roster stay with it.
- Deposits also leave a stuck Sweep when a reorg takes them, or when a rescue at a retry's rate would cost over three quarters of their value. The rest then wait for fees to fall.
- After a handover, a timed-out deposit with a parked Refund can spoil one try of each fresh pool that it joins. A full pool of such deposits leaves no room for the fresh one that it needs.
- A reorg returns a Payout's mined descendants to the mempool, whatever their size. If fees have risen too, an operator pays for them all to replace it, and a Void may not be able to.
- Keelchain lets a coinbase be spent at once. Bitcoin doesn't, so there a miner's payment to a deposit address would hold up its pool for 100 blocks.

**What held, by reading.** No child can be hung on a Sweep's lots, and no signer can swell its witness. A half-full baton outbids any parked Payout at tenfold fees, with a parent or one child.
A stranger's fares stop no roll. Small pools hold an honest deposit for a block, or one more for each cheating coordinator. Seeds allotted to a deposit that is abandoned come back.

## An operator's own coins

The aim was to freeze or drain the only honest operator, at a modest price. The tests are in `crates/roles/operator/tests/attacks/freezes.rs`.

**Claims on lots with false graphs tied up the whole float (high, fixed).** A cheating coordinator stores junk for a plan, a reorg of one block takes its deposit back so that the plan stays, and a cheat claims its lots.
Their Challenges and Vetoes are invalid, so they are late for ever, and each held coins for a child. With the lock off or the veto on, 40 such claims stopped Payouts, for one bond. Now a planned lot's signatures are
verified first: `claims_on_lots_with_false_graphs_stop_no_payout`.

**Gifts could freeze credit for good (high, fixed).** A stranger pays the operator a small coin, the operator funds a Release with it, and a reorg of one block takes it back. After 32 of those Quay approves no more, and 500 coins stayed
reserved. Cashes fell the same way. Now only buried coins fund the second half of the approvals: `gifts_that_reorgs_take_back_use_up_no_claims_releases`.

**A restart could deadlock the wallet (medium, fixed).** Chores waited until every older batch was paid, and one that needs over eight coins waited for the chore that gathers them. The wait is gone: Quay refuses an offer whose coin is set aside,
and a chore whose coin is pledged is dropped: `an_operator_that_restarts_with_crumbs_gathers_them`.

**Dust could stop all chores until a restart (medium, fixed).** Under a floor of 300 times normal, a payment that couldn't pay for the dust that it gathered was kept for ever, so no petty coins or seeds were made: `a_gift_of_dust_stops_no_chore`.

**Open, and reasoned.** The drain under a hostile floor has since been [bounded](late-challenges.md#small-lots). Under that floor a Take pays up to a hundredth of its lot, and a recovered stake has no ceiling but itself (both low).

**What held, by reading.** The watcher's spent gates across reorgs. Cycling several children with one fee. Getting the operator barred through a bump or a Release. Stopping it with a false fact or a seal, as one cheat.

## Forks and announcements

The aim was to rob the vault as 6 to 8 sequencers and all operators but one, and with 3 to harm a user's escrow through an announcement. The test is in `crates/protocol/quay-state/tests/bridge/forks.rs`.

**One user's escrow covered a harbour payout to another (high, fixed).** An announcement stated only an amount. So one side cut a batch for the thief, the other cut one of the same total for an honest user, and both approved one Void.
The first sealed its harbour payout, while on the second the thief still had its balance, and was credited for fronting it. A balance of 100 coins took 200, the honest user was never paid, and neither side's books were covered.
It needs an Escape that nobody vetoes. Now the Void has a hash of the users' outputs: `one_users_escrow_covers_no_harbour_payout_to_another`.
The search's check of the vault excused this very loss, since `paid_by_the_other` wrote off the escrow whoever was paid. It now does so only if the batch's own outputs were.

**Open, all low and reasoned.**
- A side can count the last honest operator's departure and leave out an honest newcomer. Its new lots then have neither an honest signer nor stand-ins.
- A side that has ejected every honest operator gives out addresses whose key path is the cheats' alone. Stand-ins guard lots, and not deposits.
- A user can't leave a batch once it is cut for the harbour. If fees rise until the baton can't pay for the payout, the user waits for them to fall. (An announcement at about 100 times the normal rate could also leave the baton too little for good, which is [cured](harbour-fees.md).)
- If a reorg puts a Veto in the place of a mined Escape, its batch's users aren't sent back to Quay. Quay claims another lot for them, unless they ask.

**What held, by reading.** One Release for lots of two values (a gate commits to its lot). One id read as a Void, an announcement or a harbour payout. Harbours swept back into lots, and rolls that one side never hears of.
A fork between an announcement and its payout. Batons, harbours and the FROST key across a replacement of sequencers. An attempt that a side approves after the other has mined it. Every reorg of an Escape, its announcement and an earlier batch.

## Rolls, seeds and bonds

The aim was to steal or freeze lots, credit or a bond while members change, as 39 operators and 3 sequencers. Nothing was stolen. The tests are in `crates/roles/operator/tests/attacks/turnover.rs`, and run with the second lock on and off.

**A roll took lots from an operator that had just rotated (high, fixed).** An heir can have no seeds for about 8 blocks, and a roll waited only for its own signers' seeds. So one sequencer accused the heir and led a roll, which the old key would sign.
One fare left 3,500 coins in lots that only cheats could claim, and a notice of 48 lots allows 24,000 (derived). Now a roll needs the seeds of every operator that no honest sequencer has found silent, and always those of its old signers' heirs:
`a_roll_takes_no_lot_from_an_honest_operator_that_has_just_rotated`. It also checked seeds before it knew its fee, which can change their size. That lost a lot of 89 coins: `nor_does_one_whose_fee_changes_the_size_of_its_seeds`.

**One fare kept the honest operator from claiming for two days (high, fixed).** Operators passed over a withheld roll's lots until its fare was swept or had timed out, but the lots can be in another roll after 24 blocks. A fare to an address
from before the honest operator joined is never swept. Its credit bought nothing for 289 blocks, and further fares would have kept that up. A stake is now recovered from under a roll, so it passes over such lots for 18 blocks only:
`a_withheld_roll_leaves_time_to_claim_its_lots_however_late_its_fare_is_swept`.

**The same fare tied up seeds for good (high, fixed).** Its plan never ends, so 0.0016 coin held up to 4 coins of every operator's seeds, and operators buy more until they can front nothing (derived).
Now only a fare whose address has every sitting member carries a roll: `a_fare_that_only_cheats_can_sweep_ties_up_no_large_seeds`.

**A claim that was never finished held every leaver's bond for good (high, fixed).** A cheat pays for a lot of 0.001 coin and sends no Claim, or no Take. Nobody else can then roll or claim it. A week after a seat is given up, such a lot
no longer counts: `a_claim_that_is_never_finished_holds_a_leavers_bond_for_a_week_at_most`. The price is that a false Claim on it then costs the leaver only a stake, and that the lot has one claimant fewer if the cheat gives it up.
So a key whose heir still sits goes on waiting.

**That claim also kept its seal in use, so no fourth sequencer could be replaced (medium, [fixed](unfinished-claims.md)).**

**Open.**
- Medium, reasoned: a reorg that takes a roll's fare still ties up its seeds for good, up to 64 coins of each operator's for 16 rolls. Rolling only on buried fares would end that, for 5 blocks a roll.
- Medium, reasoned: deposits in an heir's first 8 blocks make lots that it can't claim, as in a newcomer's.
- Low, reasoned: while a rotated key waits for an unfinished claim, `drain` leaves its seeds where they are. Cheats that keep rolls failing can leave only 6 blocks in 24 for claims.

**What held.** `a_claim_is_repaid_though_every_kind_of_change_comes_while_it_waits`, and `a_leaver_that_has_its_bond_back_cant_take_the_lot_that_an_accomplice_sits_on`.
By reading: no change of roster alters a graph's ids, gives one seed to two lots that can both be mined, or makes an honest Claim count as false. No false graph is minted for in a roll.

## Signing and sealing rounds

The aim was to stop honest nodes from signing and sealing, as 3 sequencers, 39 operators or a stranger, with 30 s turns. The tests are in `crates/roles/cosigner/tests/cosigner`, but for the second, which is in `crates/protocol/quay-state/tests/bridge/coordinators.rs`.

**Names that never resolve stopped every seal (high, fixed).** An operator announces its own address, and sequencers looked such names up on the 16 threads that also sign, check shares and read blocks. A lookup can't be cancelled, and the name's owner
decides how long it takes. With 39 hanging, no Payout was sealed. A few operators could keep that up unbenched, by announcing a good address for every other heartbeat (reasoned). Now each member has its own client and one lookup at a time,
on a thread of its own: `names_that_never_resolve_hold_up_no_seal`. Operators read each other's shares of Vetoes in the same way.

**Three sequencers could hand a deposit round until its Refund (high, fixed).** A coordinator was passed over only if its plan lapsed, and the proposer gets the next plan. So a cheat sat through three honest turns, 90 s of its 120,
and ended the plan by accusing a signer while a fellow cheat led. The test plays one such step; that they can repeat it for days, on a quarter of all blocks' deposits, is reasoned. Now a plan that was held for over a turn costs its coordinator the rest of
that Keelchain block: `a_coordinator_cant_keep_a_deposit_by_giving_up_its_plan_whenever_a_cheat_leads`. And when all are being passed over, the one that failed longest ago goes first, not the proposer: `nor_once_every_honest_coordinator_has_been_made_to_fail`.

- The rest is short because cheating leaders can delay an honest coordinator's accusation, and so earn it one.
- The first version measured the hold against a quarter of `signing_ms`, which a generous deadline would have undone.
- The new order led simulated seed 4942 into a flaw that was already known: lost messages doubled honest operators' stays on the bench to 256 blocks. That was cured separately.

**A coordinator could keep a signer from every later plan (medium, fixed).** The oldest plan's calls go first, and each repeat of a rescue of 500 deposits was signed anew, in 9.5 ms. A coordinator has room for 512 calls, and a second's delay has the signer
accused by honest coordinators and left out of their lots (reasoned). Now a plan's signatures, its check against the chain and its graphs' notes on disk are each made once, and a repeat takes under a microsecond: `a_coordinator_cant_have_a_rescue_signed_again_and_again`.

**Abandoned calls stayed in a signer's queue (medium, fixed).** A member that reset a call got its place back, while the job kept up to 512 KiB that nobody counted until a thread came to it. Now it leaves with its caller:
`a_job_whose_caller_has_left_holds_no_memory_while_the_threads_are_busy`.

**Each address that an operator announced kept a connection open (medium, fixed).** With a new one for each heartbeat, 39 operators would hold 3,500 to 7,000 of a sequencer's 8,192 open files (derived): `an_operator_that_keeps_moving_is_left_no_more_than_one_connection`.

**A caller read up to 512 KiB of any answer (medium, fixed).** 39 operators that answered heartbeats, or a plan of 8 lots, with that much could grow a sequencer by 150 to 400 MiB (derived). Now the caller says how many signatures it asked about,
and reads 1 KiB and one nonce for each: 1 KiB for a heartbeat, and 22 for a graph of 40 operators. So the same answers hold under 7 MiB, and unread bytes 512 KiB for each member (derived): `no_more_of_an_answer_is_read_than_an_honest_one_takes`.

**A round with no answer blamed nobody (medium, fixed).** If all of an old roster's operators cheated, they could refuse to sign for its deposits and make honest coordinators' plans lapse. Each cheating coordinator could then hold new deposits for two blocks in 14.
Blaming every such round would bench all 40 operators whenever they are overloaded. So only a round that leaves out a sitting operator, and has too few sequencers to hold an honest one, gets its share of the plan's time and no more, whoever answers:
`a_round_of_cheats_alone_is_blamed_before_its_plan_lapses_whenever_they_answer` and `only_an_old_rosters_round_may_be_all_cheats`.

**Junk hurried a round (medium, fixed).** A round's time grew with its first answer, so one that was sent at once left an honest signer one second however heavy the work was. Checking the answer would not help, since any points pass for nonces.
Now no answer counts as quicker than the work of that plan and those ahead of it, at 0.2 ms a signature: `junk_that_is_sent_at_once_takes_no_time_from_a_signer_with_heavy_work`.

The tests of those two are of the rule, with no I/O. Neither attack was played on real processes.

**Open, all reasoned.**

- Low: a signer that is slow for reasons of its own still loses time to junk, and an old roster's honest operators are all accused if none answers in two fifths of what its plan has left.
- Low: `ferry status` and `ferry doctor` still look up announced names on shared threads.

**What held.** A sequencer and two operators that filled all of their places with calls for a seal kept no other from getting it: `members_that_ask_for_a_seal_without_end_keep_no_other_from_getting_it`. By reading: nonces that cancel, or are off the curve.
Shares that are short, swapped or for other nonces. One sequencer using up another's session for an early Take. Calls replayed or passed on. Three sequencers that refuse a seal, forge it or stay silent.

## Facts and mints

The aim was to get a deposit minted twice, falsely or never: as a depositor, a miner, 39 operators and 3 sequencers, with Quay stalled for any time. The tests are in `crates/protocol/quay-state/tests/bridge/old_addresses.rs`.

**With the second lock off, a stall let cheats mint for a lot that they had taken (high, fixed).** If the honest operator joined later, cheats can sign an older address's Sweep alone. Quay then checked that the graph was stored and true,
but only signers check that it is young. So a cheating coordinator kept a signed graph to itself while Quay stalled for `take_blocks`, a day, and its Sweep, Claim and Take were mined with no Challenge to be had. It stored the graph afterwards,
and Quay minted 400 coins for nothing: `nothing_is_minted_for_a_lot_that_was_taken_while_quay_stalled_without_its_graph`. Three sequencers can stall Quay whenever a fourth is down.
Now, with that lock off, such a deposit goes by its rescue, and the facts say whether a spend took a script path. A Sweep with no other deposit is minted for only if it did, which takes the seal. That costs 58 vbytes a deposit,
and an address that 4 of its sequencers have left can only be refunded.

- A deadline on storing would not do: a block may keep its parent's time, or get its last votes after the stall (reasoned).
- Nor would signing only young graphs. That stops only the variant in which cheats foresee the plan, and mine its Claim before Quay orders it (reasoned).

**An address could stay open and unwatched (medium, fixed).** A roster whose newcomer has left again gives the same scripts as the one before. When a flood of addresses closed the older twin, Quay stopped looking for the key, and opening the newer
again changed nothing. Deposits to it waited for their Refund. Now the key belongs to the twin that was used last: `an_address_is_still_watched_once_its_twin_under_an_earlier_roster_has_been_closed`.

**Open, both reasoned, and only with the second lock off.**
- Medium: a signer takes a plan's age from its own view, which only has to reach Quay's tip. If 6 honest sequencers' views all trail Keelchain by a day, as while they refill after an outage, they would seal a Sweep whose Claim has matured.
- Low: a view runs at most 256 blocks ahead of Quay, so no plan looks old if `take_blocks` is set about 300 or higher. Production's is 144.

**What held.** `a_refund_and_a_sweep_that_replace_each_other_before_a_long_stall_have_one_ending`, `an_address_that_is_closed_and_opened_again_in_every_block_mints_its_deposit_once` (both in `deposits.rs`),
and `a_true_sweep_is_minted_though_it_was_withheld_past_its_history_and_two_changes_of_roster`. By reading: no stored plan is dropped before a conflict is buried, no other watch can replace a deposit's,
signers and Quay accept the same graphs, and a Sweep's lots gain exactly what is minted.

## Advances

The aim was to rob a depositor, the vault or a lender, or to stop a lender cheaply: as a depositor, a rival lender, a miner, 39 operators and 3 sequencers. Nothing high was found. The tests are in `crates/roles/lender/tests/lender.rs`, but for the second.

**Reorgs could pile up a lender's risk without bound (medium, fixed).** A reorg that mines advanced deposits again in the newest block loses nothing, so the lender went on, and each such reorg added to what one block held.
A last reorg of 1 block then took 32 coins from a lender whose limit for that was 3, and 21 for 3 blocks: `reorgs_that_keep_its_deposits_shallow_cannot_pile_up_more_than_all_its_limits`. The miner had to win every one of those races, but the lender never got to stop at a first loss.
Now it waits while its own advances on any block are over that block's limit. Counting its rivals' too would let any of them stop it for nothing.

**A deposit that was mined again late was forgotten early (medium, fixed).** Its row was reviewed two days after its first block, and dropped if it had no plan just then. It was then never swept, and had to be refunded:
`a_deposit_that_is_mined_again_late_is_not_forgotten_by_the_date_of_its_first_block`, in `crates/protocol/quay-state/tests/bridge/advances.rs`. An advance on it would have been lost, if a neighbour had voided its Sweep
and no new plan could be made just then (reasoned). The review now follows the deposit to its new block.

**With the veto on, k operators could void a Sweep through a neighbour, sign no other and refund an advanced deposit (medium, reasoned, fixed).** A lender didn't stop before the first Refund, so that was 2,880 coins in two days.
Refusing to sign is what the veto allows them. So the lender now waits until the Sweep is mined, and stops when a reorg takes it: `with_the_veto_on_it_waits_for_the_sweep_and_stops_if_a_reorg_takes_that`.

**Open, all reasoned.**
- Low: a lender doesn't compare Quay's tip with its own node's. After a stall of two days it would advance a deposit whose Refund can already replace its Sweep, within the first limit.
- Low: once a flood has closed an address, anyone can replay its first opening and so turn `fast` back on, or off. That costs its owner at most 0.012%.
- Low: a lender that is also a coordinator can price an advance by a dearer Sweep and have the cheaper one mined. It keeps the difference in one deposit's share of the fee.
- Low: after a rogue seal Quay refuses every offer, but a lender goes on sending them, at Quay's fee each, while any deposit is under 7 blocks deep.

**What held.** `a_deposit_that_a_reorg_moves_to_a_newer_block_waits_for_that_blocks_confirmations` and `a_rival_that_lends_past_its_limits_on_one_block_does_not_stop_it_on_the_next`.
By reading: an advance only moves existing coins, a mint has one payee, and neighbours that time out one after another can't keep a deposit from being swept.

## Turns and handovers

The aim was to halt Quay, or keep an honest sequencer out of it, as 3 sequencers with 30 s turns. The tests are in `testing/harness/tests/simulated/last_block.rs`.

**Cheats that were being replaced could halt Quay for as long as they liked (high, fixed).** An epoch's last block that is notarized and not confirmed must be proposed again, and a sequencer voted for that only if it remembered
the block's height as the epoch's end. Any valid block at that height which ended nothing made it forget, and it learned the end again only in its own turn. So the cheats held back their votes for the last block until its view
had been skipped, and then showed six sequencers such a rival once in each round. Nine never remembered at once, and nothing was confirmed in the test's 120 s and 32 turns: `a_rival_to_the_last_block_in_each_round_does_not_halt_quay`.
Now nothing is remembered. Before a sequencer proposes, or judges a block that is proposed again, it reads the view's parent.

**What held.** `a_last_block_that_is_notarized_after_its_view_was_skipped_is_confirmed`, and with the fix `nor_if_an_honest_sequencer_loses_its_disk_meanwhile`. By reading only: a block dated 2 s ahead gets no honest leader refused,
three cheats can't lengthen timeouts while nine honest sequencers are near, a false answer can't move a rejoining sequencer's frontier, and a peer that fills its queue takes no other's place. The links' thread was not put under load.

## The timeout path

The aim was to get a withdrawal paid twice, or paid and reclaimed, or to keep its coins for good: as a user, a miner, every operator and 3 sequencers. No theft was found, and four ways to freeze coins.
The tests are in `crates/protocol/quay-state/tests/bridge/harbour.rs`, but for the last finding's, which is in `withdrawals.rs`.

**A withheld Sweep froze the harbour's coins (high, fixed).** Idle harbour outputs join the next Sweep, and no payout could spend them while its plan was stored. That lasts until its deposit is spent. So a cheating coordinator
stored a plan for a deposit of 0.001 coin, and never sent the Sweep or the Refund. With no operator to sign another, 99 coins stayed in the harbour for good, and a user who asked for them was sent back to Quay:
`a_sweep_that_is_withheld_for_good_freezes_no_harbour_output`. Quay stores graphs unverified, so no operator has to sign, though one must be off the bench (reasoned).
Now a payout may race any Sweep that Quay has given up on. If the Sweep is buried, the batch is voided: `a_withheld_sweep_that_beats_a_harbour_payout_strands_nobody`.

**Late Escapes watered down a payout's fee (high, fixed).** A batch was priced for the harbour outputs in sight when it was cut, and paid from all that there were 6 blocks later, up to 8. A stranger can time both, and takes its large
withdrawals back for free. Its payout then offered 847 units for 984 vB, which nobody relays. Only the stranger could bump it, and no other batch is cut until it is mined. At higher fees the same holds while the mempool stays full.
Now a payout spends the outputs that it needs, and more only if it can pay for them: `lots_that_reach_the_harbour_after_an_announcement_dont_water_down_its_payouts_fee`.

**A reorg of one block did the same (medium, fixed).** A batch was cut on the strength of the baton's reserve, and the reorg mined a dearer payout of the batch before, which had spent that reserve. It needs a miner, and a withdrawal that was quoted
near the lowest rate. Now none of Quay's attempts offers less than is relayed: `a_reorg_that_shrinks_the_baton_leaves_no_batch_too_cheap_to_relay`.

**Reorgs could use up a batch's Voids (medium, fixed).** A batch got 256 at most. A miner kept the Payout before it from being buried until all of them spent that Payout's baton, and then mined a rival. The batch could never be voided.
That takes over 50 reorgs of 5 blocks in a row. Now the limit is for each baton: `reorgs_that_use_up_a_batchs_voids_on_one_baton_leave_it_one_on_another`.

**Open, all reasoned.**
- Medium, [since fixed](harbour-fees.md#when-fees-rise-after-the-cut): if the going rate rose past what a harbour batch's users had paid, those who would pay more waited behind it until fees fell.
- Low: a withheld Sweep that is sent late, at too low a rate to be mined, holds up a payout of its harbour outputs in the same way, unless the payout can outbid it.
- Low: a payout spends 8 harbour outputs at most. If the vault has only small lots, a withdrawal that is larger than 8 of them waits until smaller ones have gathered them, or until its user makes it again in parts.

**What held.** `a_harbour_payout_that_a_reorg_takes_at_any_point_is_paid_or_reclaimed_and_never_both`. By reading: only a buried spend of its baton frees a batch's escrow, no operator's Payout can spend an announced baton,
and a harbour payout takes exactly its escrow from the vault. No timestamp puts a timeout off by more than 1,008 blocks, and one that starts early only brings the Void sooner.

## Batches, splits and small credit

The aim was to get a withdrawal paid twice, or paid and reclaimed, to get credit that no Payout backs, or to make an honest operator lose what it fronted: as 39 operators, 3 sequencers and any users. No theft was found.

**One cheat's splits could break the 2 hours (high, [fixed](cutting-coins-to-fit.md)).** A Payout ties up one of the wallet's coins for a block, and those were no smaller than 125. So a lone operator with 520 coins paid 4 batches a block, however small they are,
and when most lanes are busy some go 4 blocks with no offer. A cheat then splits one withdrawal off each, for free, and every such part uses up a whole Payout. The burst below is of the smallest withdrawals,
which add up to under 2 coins. Making 31 batches of them costs 0.44 coin at most (derived). The late ones are not lost.

| the wallet | batches in the burst | unpaid after 12 blocks, with no cheat | with one |
| --- | ---: | ---: | ---: |
| 520 coins, in 4 pieces | 24 | 0 | 0 |
| | 31 | 0 | 1,649 of 6,479 |
| | 70 | 4,598 of 14,630 | 6,886 |
| 800, in 6 | 46 | 0 | 0 |
| | 70 | 0 | 1 |
| 1,100, in 8 | 70 | 0 | 0 |

These were measured in memory, with 31 lanes. The third row needs no cheat: what counts is the wallet's pieces, and not only its coins.
Quay can't tell a cheat's split from a poor operator's, and a limit for each operator would not stop 39. Now an operator cuts a coin to fit the batches that wait, and every row is paid in time: the operator's `pieces::`.

**Refused splits used up the budget for duties (medium, fixed).** Each was charged as if it were carried out, so 14 filled a block. They are free to every key that ever sat, so an honest member would have had one duty in 3 to 14 of Quay's blocks (derived).
Now only a split of a batch that may be split costs that much, and the attack needs such a batch: `splits_that_are_refused_at_a_glance_leave_room_for_other_duties`.

**Old dust got new credit cashed (low, fixed).** Credit that is too small to cash stays, and grows old. The next Payout's 250 coins were then cashed with it at once, a block before they would have made up a lot.
Now the old credit must be worth cashing by itself: `old_dust_does_not_get_credit_cashed_that_pays_for_a_lot`.

**A cheat's unsent offers kept a lone operator from the oldest batch (medium, fixed).** They counted it in when [late batches were dealt](admission.md#the-cliff-in-capital). Now there is no deal unless another operator's Payout
was mined in the last 6 blocks: `offers_that_are_never_sent_do_not_keep_it_from_the_oldest_batch`.

**Open, and reasoned.**
- Low: a cheat that pays one batch in 6 blocks brings the deal back. The order matters only to a lone operator that lacks the coins for all that is late.
- Low: a split can put a new withdrawal with one that is about to be reclaimed, so a Void may come before its 12 blocks are over.
- Low: a small withdrawal between two of 250 coins is a batch by itself, which can cost its operator 6,000 units more than its fee. That can fill half of the lanes.

**What held.** `however_batches_are_split_each_withdrawal_ends_once_and_only_what_was_paid_is_repaid` plays splits, rival Payouts, reclaims, Cashes and reorgs in a random order, and mines withheld transactions late.
It runs 8 seeds, and passed 200, with 1,701 splits, 7,074 withdrawals paid and 1,679 reclaimed. By reading: an operator's batch loses no approved attempt until it is settled, a Payout's id doesn't change with the roster,
no amount makes a Payout read as a Claim, and a leaver isn't gone while one of its Payouts could be mined.

## The archive and retired keys

The aim was to have the ledger mint or pay twice, or a client show what is false: by a row's absence, as an indexer, or with retired sequencers' keys. Nothing was found in the ledger.
The Rust tests are in `crates/quay/follower/tests/follower/handovers.rs` and `crates/protocol/quay-state/tests/bridge/archive.rs`, and the others in `clients/typescript/test/offline`.

**Retired keys could forge any request's outcome, even for a client that knew every handover (medium, fixed).** Reads must reach the client's floor, but an outcome may be in a block of any age. So one node with a quorum of a past committee's keys
passes a payment on, and proves it refused in a block of that committee's time. A refusal is final, so the user signs again and pays twice. It can as well prove a payment accepted that it dropped.
It needs 6 keys that should have been destroyed, with 3 cheats: `nor_by_an_outcome_from_their_own_time` and `nor their proof that a payment was refused in their own time`.

**They could also stop such a client (medium, fixed)**, with two rival blocks from their own time, which it took for a fork: `nor_can_they_stop_it_with_rival_blocks_from_their_own_time`, and its twin in TypeScript.

One rule cures both, and replaces the one for indexers. A committee is believed only while each quorum of it has an honest member who still sits. We didn't take only the newest committee's word, because a request that lands
just before a handover would then have no proof: `an_outcome_outlasts_a_handover_and_is_forgotten_once_nothing_can_prove_it`.

**One indexer could keep a withdrawal that is due out of sight (medium, fixed).** The TypeScript client asks indexers first, and took a page that ended early. The web app and `updates` read only the first page, so neither said that
coins could be reclaimed. A page must now be full, or the last: `an indexer can't keep an open withdrawal off the first page by ending it early`.

**It could list one minted deposit on page after page (medium, fixed)**, for a program that adds them up. Pages must now descend: `an indexer can't list one crossing on two pages`.

**An indexer that had stopped froze `updates` (low, fixed).** Nothing else raised the floor: `an indexer that has stopped following doesn't stop the updates`.

**The guide told integrators to pay again if a list lacked the withdrawal (medium, reasoned, fixed).** Two hours after it ends, a list can lack it. The guide now sends them to Keelchain and the balance.

**Open, both reasoned.**
- Medium: when a payment is in doubt the command line points to `balance` and `status`, and `status` gives no warning if an indexer answers and leaves it out. The balance is right.
- Low: both clients take a list from the first indexer that answers, even if it has a gap and another has none.

**What held.** `an_address_that_is_opened_again_in_every_block_and_across_reorgs_is_minted_once` and `a_reclaim_that_is_replayed_after_its_row_has_gone_pays_nothing`.
By reading: a leaf can't pass for a node or for another key's row, the state's row wins over a leaf, and neither `refund` nor `reclaim` on the command line asks an indexer.

## Lapsed claims and ejections

The aim was to be repaid twice, or to take or freeze a lot: as 39 operators and 3 sequencers, and with the veto on as a captured Quay. The tests are in the operator's `guarding.rs` and in `crates/protocol/quay-state/tests/bridge/committee.rs`.

**A captured Quay could rob the vault past the veto (high, fixed).** Operators checked each spend that Quay named, and not what it left out. Told that a Take spent only its gate, or only its lot, the ledger took the claim
for lost and gave back its price. The cheat then had the lot and 100 coins on Quay, in a state that honest operators trusted, and could buy the next lot with them. Now operators also check that the other half was not spent by that transaction:
`a_captured_quay_cant_repay_a_claim_twice_by_naming_one_input_of_its_take`. A claim that their checked state lacks is vetoed, so that state is enough to go by.

**A withheld roll could outlive its seal, and take lots out of the books (high, fixed).** While Quay has no fresh seed, as just after a replacement, a new lot gets an older one. So a roll of lots that had no Escape could need an older seal than they did.
A cheat kept such a roll, and had a reorg of 1 block take its fare. A week and a replacement later it mined both. Quay read that as a Refund and a theft, and owed more than the vault held:
`a_withheld_roll_whose_fare_a_reorg_took_never_outlives_its_seal`. Now a plan that spends coins of the vault keeps its seals in use until it is beaten.

**Two mediums, since fixed.**
- An honest claim that [lapsed](unfinished-claims.md) before its Release was sealed couldn't be finished, if cheats left its lot alone. It now gets its seals like any other: `one_whose_claim_was_not_mined_for_a_week_is_still_repaid`.
- With such an older seed, a deposit that a reorg took could be lost after a week and one replacement (reasoned). No plan outlives its seal any more.

**What held.** `of_two_claims_on_one_lot_each_is_repaid_once_whichever_takes_it`. By reading: a lapsed claim against a roll, an Escape, a Challenge and a leaver's retirement, and a lapsed Release is never taken for a rogue seal.
Newcomers that get themselves ejected vacate only the seats that they added, and no rotation vacates a seat twice.
## Attestations and unchecked roots

The aim was to steal by what operators no longer check: [requests' signatures](attestations.md) and [the state's root](no-trie.md). Neither gave a theft that wasn't there before, but one was.

**With the veto off, 9 sequencers and no operator can drain the vault through honest operators (high, [narrowed](vouching.md) to operators that start, and open for those).** They say that their blocks are pruned, and hand over a snapshot in which they have any balance that they like.
Then they withdraw it under a true signature. Operators check a snapshot only where graphs depend on it, so they front the withdrawal, notice nothing, and take lots in repayment.
The trust table said only that such sequencers can freeze balances and take bonds. It now says this too: `snapshots::veto_off_a_forged_balance_is_fronted_and_honest_operators_take_lots_for_it`, in operator.

An operator could stop fronting after any snapshot, as it does with the veto on. But every operator that had fallen behind would then need its owner, who has nothing to check the state against.
A cure would have it front again once another operator, which executed the missing blocks, vouches for the state.

**They can seat an attester with one consent (low, reasoned, open).** They eject all operators but one who once consented to their key, and that consent is then a quorum. It gains them less than the snapshot does.

**A folder with a false root won't open once `flush` is changed (low, open).** Changing it back cures that. `a_false_root_proves_nothing_stops_it_and_never_keeps_it_from_starting` shows it.

**That test had lost a check.** It asked for a proof only after the root had been found false, so nothing showed that the first proof is refused, or that settling then stops the replica.
`the_first_proof_asked_under_a_false_root_is_refused_and_settling_then_stops_it` does. The relay's changed test is as strict as the rule, and the hourly check now has `a_follower_that_gives_no_proofs_alarms_at_a_false_root_within_the_hour`.

**What held.** `an_ejected_operators_attestation_counts_for_nothing` and `an_attester_that_never_ends_its_answer_is_not_waited_for`, in `cluster_trust`.
By reading: an attestation names its network and body, an empty roster can admit nobody, a snapshot can't undo a rotation, and no decision of an operator reads the root.

## Versions and upgrades

The aim was to stop Quay, a node or a client with signals, notices, proofs of the `upgrades` row or version errors, or to have a node refuse its own disk. Nothing high was found. The tests are in `crates/quay/follower/tests/follower/versions.rs`.

**Retired keys could stop a sequencer (medium, fixed).** After 5 seconds with no block, a node asks its peers which rules are in force. A sequencer asked through a client that knew only the founders, and stopped until a restart on that client's word.
So a quorum of a past committee's keys, and any one operator's address, could stop it while no honest node answered. Now the proof must also hold under the handovers that the node's own replica has:
`founders_stop_a_stalled_node_with_new_rules_only_while_they_sit`.

**Open, both low and reasoned.**
- That client still starts from the founders. The same keys can give it a rival handover, after which the sequencer learns nothing through it until a restart. Its links still bring blocks and handovers.
- A signal that was signed twice leaves a spare, which a cheat can land after its node has gone back to the old release. The node withdraws it again: an operator in a second, a sequencer at the next Keelchain block.

**What held.** `a_sequencer_and_all_operators_that_claim_another_wire_version_stop_nobody`. By reading: a leader can't overstate Keelchain's height to restart a notice, free signals get only their member's share of a block,
and no peer chooses the name of a file, nor does a salvaged store's name pass for another version.
## What a captured Quay leaves out

The aim was to take a guarded lot unpaid, with the veto on at k = 1, as every sequencer and all operators but one. The tests are in the operator's `guarding.rs`.

**A captured Quay could eject the honest operator, and then empty the vault past its veto (high, fixed).** Operators checked buried spends, but not false claims. So Quay could make one up, and later lots were under the cheats' keys alone.
That much was known. But such a lot still mints, in a state that the honest operator trusted. Cheats could deposit 100 coins, take them back by the key path, withdraw the mint to themselves, and spend that credit on a guarded lot, again and again:
`a_captured_quay_cant_buy_a_guarded_lot_with_the_mint_of_one_that_cheats_alone_hold`.

With the veto on, every part of an ejection is now checked. A block is invalid unless the id is that operator's Claim, and Quay never approved it. Operators check that it was mined, and that no Release was left out:
`a_captured_quay_cant_prove_an_ejection_by_leaving_out_the_release`. We didn't have an operator simply distrust its own ejection. Every cheat that was caught would then veto honest claims, and at k > 1 the others must notice too.

**It could do the same by withholding a graph, if the honest operator was newer than an address (high, fixed).** That operator signs the lot's graph, but the Sweep doesn't need it. Cheats swept their own deposit, claimed the lot and took it,
while nobody else had the signatures for a Veto. Then Quay stored the graph, minted, and never named the Take: `a_captured_quay_cant_mint_for_a_lot_that_was_taken_before_it_published_the_graph`.
An operator now remembers a lot whose Claim was 12 deep with no graph published, and trusts nothing after its Sweep. By reading, Quay could also have stored a false graph unverified, by adding a made-up deposit to a newer address.
With the veto on, graphs are now verified if any deposit is to an older one. No test plays that.

**An answer about an old spend could be one block deep (medium, reasoned, fixed).** For a spend that Quay dates before the view, an operator asks Keelchain. If it asked before its view had a new block, and a reorg then took that block,
it believed a spend that never was. The answer's block must now be older than the view. No test plays that race.

**Open, all reasoned.**
- Medium: a deposit that Quay makes up swaps a good lot for one with no graph ([the trust page](../docs/concepts/assumptions.md#what-one-honest-operator-does-not-guard)).
- Low: a Release that was left out is looked for only in the view. And an operator that has been away from Keelchain since before a lot was planned, and for longer than its view, can't check a false claim on it, and needs a restart.

**What held.** `a_true_ejection_is_no_breach_however_late_it_is_checked`. By reading: a Sweep's id holds its plan's number and a Payout's its baton, so neither counts twice. A spend of a receipt that is late or left out moves its credit once.
A made-up deposit that takes over the watch on a lot or a gate only hides a spend, and signers sign no graph unless one of its deposits is real.
## Overload

The aim was to keep honest deposits or withdrawals out, by way of [what the bridge puts off or turns away](no-cliff.md).

**A stranger could have every withdrawal refused, for about four fees a second (high, fixed).** It sent a batch whose first request moved all of its coins to its next account. The rest could never pay their fees,
but waited half a second to be swept. The door counted them in its queue and not in its pace, and so saw dozens waiting where each block took one. Sent as repeats, which have a looser bound, the next batch got in
where a withdrawal didn't. One door refused 200 withdrawals of 200 for 192 fees, and the same transfer would serve at all twelve: about 0.35 coin a day (derived).

Now each confirmed block drops the requests that it left unable to land, and they count towards the pace like those that it took: `requests_that_can_never_land_keep_no_withdrawal_out`, in sequencer.
A sudden batch of them can still shut a door until the next block or two, after which the pace is high for eight.

**Lesser findings (reasoned, open).**
- The door decides before it checks a signature. So in an overload, one forged call of 128 uses up 16 s of the few requests that get in at any load (medium). Withdrawals depend on those only while Quay is behind Keelchain.
- Free openings can push an address off the list while its block is unread, as they can before it is mined (low). Opening it again finds the deposit.
- A cheating leader can leave Quay one block behind Keelchain and say so, which narrows the signing window to one until an honest turn (low).

**What held.** `reorgs_across_the_first_unread_block_neither_skip_a_deposit_nor_read_one_twice` and `a_deposit_whose_address_is_opened_while_its_block_is_unread_is_found`, in `crates/protocol/quay-state/tests/bridge/swamped.rs`.
By reading: which block is read depends only on Quay's state, a deposit that is read late still gives operators their whole notice for seeds, a fare that has ended isn't read again, and the door never sheds a reclaim.

## Payments, memos and the explorer

The aim was to have a user or an exchange that follows our guides pay twice, credit a payment that it never got, or leak its words. The tests are in the TypeScript client's `test/offline`.

**An indexer could have an exchange credit a payment that it never got (high, fixed).** `payments` gave whatever was listed, and `prove` vouches for any real transfer. So an indexer's owner pays itself
with an invoice's number as the memo, and lists that for the shop. The guide's advice, to prove each payment and credit it once, let it through. Now `payments` checks the receiver:
`an indexer can't list a transfer to someone else as a payment`.

**The guide's loop took strangers' word even from an exchange with its own indexer (high, reasoned, fixed).** It asked those in the network file, and the client turns to the next when one is slow. The example now names only the reader's own.

**The web wallet paid twice on Keelchain after a lost answer (high, fixed).** It showed an error and kept the form. A second try saw that the first coin was spent, and paid from another, or from the change a block later.
A node that said no and sent it anyway did the same. A try now spends a coin of the failed one, or stops if that is gone, as payments on Quay do with a nonce:
`a payment whose answer was lost is not made twice by trying again` and `a second try spends a coin of the first, so only one can be mined`.

**Low, all reasoned and fixed.** The explorer's search box sent twelve words if commas joined them. The guide could be read as saying that running `pay` again raises its fee.
`scripts/release` could build no image if `SSL_CERT_FILE` had any name but `ca-certificates.crt`.

**Open, both reasoned.**
- Medium: the command line forgets a Keelchain payment that its node refuses. If that node lied and sent it, a second run after a block pays again. It does remember one that got no answer.
- Low: an interrupted `send all` or `withdraw all` leaves its record behind. Within a day, another of exactly that size is reported as resumed, and the coins stay in the wallet.

**What held, by reading.** A webhook's id is its place in the history, so replays and filled gaps repeat no payment under a new id, and a lender gets no event for what it advances. The gateway serves an indexer's answers only as data.
Memos are shown as text, and made harmless in CSV. The web wallet sends no PSBT but the one that it exported. Nothing was found in the TLS server and clients, host names or the kept devnet.

## An indexer's doors

The aim was to halt or swell a node through the history's routes, TLS, attestations, `/docs` or the console. Nothing high was found. The tests are in the API's `crowds.rs` and `indexers.rs`, and each failed before its cure.

**One stranger could starve an indexer's readers (medium, fixed).** The database's connections, and the desk where every node makes its lists of crossings, each had one queue for all. Behind 10,000 calls for pages a search took 28 s, and behind 8,000 for the feed a list of deposits took 52 s.
A party now has at most 8 calls in those queues, and the same calls take 15 and 41 ms: `a_stranger_that_asks_for_pages_by_the_thousand_holds_up_only_itself` and `a_stranger_that_copies_the_history_by_the_thousand_holds_up_only_itself`.

**One stranger could hold all 256 streams (medium, fixed)**, so nobody got updates or CSV. The party with the most now gives way: `a_stranger_that_holds_every_stream_gives_way_to_an_export`. A fixed cap for each address would have hurt a proxy's users even on an idle node.

**Readers that never paused could fill the disk (medium, fixed).** SQLite starts its log afresh only when nobody is reading from it, so it kept every write. Past 256 MiB the writer now waits for the readers and empties it: `readers_that_never_pause_dont_make_sqlites_log_grow_for_good`.

**One upstream node could stop an indexer's webhooks, with no alarm (medium, fixed).** An indexer with a gap replays from any node that has block 1, and events wait meanwhile. A block every 29 s kept that going. The node must now give a megabyte for each second of waiting,
or the indexer turns to those that it trusts, or to its alarm: `a_node_that_trickles_old_blocks_doesnt_keep_a_gap_open_and_webhooks_waiting`.

**Two keys that collide could make one page read a whole account's list (medium, fixed).** About 2^32 hashes give a deposit and an account the same 64 bits, and a deposit's entries are read all at once. Lists of any length now have keys of their own:
`a_crossing_whose_key_collides_with_an_accounts_is_read_without_that_accounts_list`. The test chooses its key and doesn't search for it. An index written before this is refused as of another version.

**Open, all low and reasoned.**
- A Keelchain node that follows the tip but lacks an old block stops the search for Challenges, with no alarm.
- That search derives a graph for each transaction that looks like a Claim, on a thread that also serves calls.
- The console has a budget for memory of its own, so one that strangers can reach adds 128 MiB to the bound.

**What held, by reading alone.** A TLS handshake is paid for, timed and sliced. A fetch of an attestation has a deadline and takes 64 bytes. `/docs` is made once. A block can't hold a free reclaim that would be refused, and no memo reaches the database as text.


## The one veto path

The aim was to steal a lot as 9 to 12 sequencers while an honest operator that signed it runs, or to have that operator veto an honest claim. All three findings are older than [the rewrite](one-veto-path.md), and each test failed before its cure.

**Decoys could use up every Veto (high, fixed).** The vetoer kept only the 6,000 oldest claims that it condemned, and didn't verify the covenant's signature on a Veto. So the sequencers made up 6,000 lots with false graphs in a snapshot, and claimed those first, for 36 coins of stakes.
Their Vetoes could never be mined, and no later claim got one. Verifying is not enough, since cheats can sign for lots of their own and pin those Vetoes (the pin is reasoned). Now every graph is verified and every claim is kept. Only sending is limited, with the lots that the operator signed first,
and shares are published a page at a time: `decoys::claims_on_lots_with_false_graphs_crowd_out_no_veto` and `nor_do_claims_on_lots_that_only_cheats_signed`.

**A reorg of one block could leave a lot with no graph (high, fixed).** The mirror dropped a graph once Quay had no row for the lot and its spend had one confirmation. The sequencers drop the row, mine a migration that they have held back as the mirror is pruned,
and undo it. Now the spend must be buried: `undone_spends::` in `cluster_trust`, where a plain spend by the covenant stands for the migration.

**A claim that was once taken for an impostor stayed one (high but narrow, fixed).** A crash can leave a planned lot in the mirror that the replica has lost. Quay claims another lot under that number, and has it signed once the mirror has dropped the first.
Now the verdict lasts only while the mirror holds the same graph: `decoys::a_claim_is_judged_again_when_the_mirror_gives_its_number_to_another_lot`. The test swaps the mirror's row by hand; the crash is reasoned.

**Open, reasoned.** Decoys still cost the operator memory, a few kilobytes for each real Claim. Those with valid Vetoes can also take up its fee bumps, which go by deadline.

**What held, by reading.** No snapshot that a replica accepts lacks a row that the vetoer reads, or changes a lot, a tree or the settings. Its filter sees the spends in a Claim's own block, and after a reorg. No new way was found to have an honest claim vetoed.

## Halting by vouching

The aim was to have honest operators stop for good or raise a false alarm, through [vouching](vouching.md) or the check of facts: as a stranger, one operator, 3 sequencers, or by ordinary faults. The tests are in `cluster_trust`'s `vouching::`.

**One sequencer could keep every operator that fell behind stopped until a restart (high, fixed).** Operators remembered the last 4,032 blocks with facts, and took that for four weeks. But voters accept facts that say nothing new, so a leader can put them in all its blocks.
That many come long before a quiet Quay prunes its history, so nobody knew the block that the asker named. Only a block that brings a higher Keelchain block now counts: `a_leader_that_repeats_its_facts_makes_nobody_forget_what_it_can_vouch_for`.

**A stranger could keep an operator from vouching (medium, fixed).** All callers had one queue. Behind 8,000 of a stranger's calls an answer took 27 s, and the asker waits 10. A party now has 8 places in it, and the answer takes 0.2 s: `a_stranger_that_asks_for_vouching_by_the_thousand_holds_up_only_itself`.

**An operator that was cut off just after it started never asked anyone (medium, fixed).** It had no block to name, so it stayed stopped. It now counts as still starting, which gives 9 sequencers only what they had a few minutes before:
`one_that_is_cut_off_before_its_first_keelchain_block_goes_on`.

**Operators that are all cut off together stop until they are restarted, and so does a lone honest one (high, open).** The journal said so, but the limits didn't, and the trust table's first row promises 2 hours. The operator can't tell this from a forged snapshot,
so a cure must fetch the missing blocks from somewhere: `operators_that_were_all_cut_off_stay_stopped_until_they_are_restarted`.

**Low, reasoned and open.** The others are asked one at a time, so 38 cheats can make a round last 13 minutes.

**What held, by reading alone.** Three sequencers can't send an operator to a snapshot, which takes 9 denials. True facts raise no alarm under reorgs of less than 6 blocks or with a slow Keelchain node, since the view must be 6 deep at their height.

## The libraries that replaced our code

The aim was to halt or deceive a node through compressed nonces, `const-hex`, `backon`, `corepc-types` or the pure bidding. Nothing was found.

**What held, by test.** Nonces that cancel another's get only their sender named, and so does a nonce at infinity. An orphan's negative depth and a negative fee are read as before:
`an_orphan_has_no_depth_and_a_payment_that_is_bribed_against_counts_for_nothing`.

**What held, by reading.**
- Each retry ends on the same errors as its loop did, and none has a limit on attempts, in our code or by the library's default.
- Every field that `corepc-types` demands is in each of Keelchain's replies. A mempool entry's `time` would be missing only if the chain got shorter, and a reorg never shortens it.
- A signer's answer may now take 72 bytes an item and not 128. The largest honest item, a seal share with one signature, takes 67.
- Hexadecimal ids may start with `0x`, but are compared as bytes. A user's address is Bech32m, so another chain's `0x` address is still refused.
- The bidding gives the answers of the code that it replaced, branch by branch.

The same review [checked the changed tests](changed-tests.md#read-after-the-reorganisation), and made five strict again.

## Stealing by an advance

The aim was to make a lender lose more than its limits, have a deposit paid twice, or overcharge a depositor: as a depositor, a rival lender, a miner with reorgs under 6 blocks, or 3 sequencers.

**A miner could hide a double spend from Quay, so that its lender never stopped (high, fixed).** Facts named at most 16,384 deposits that a reorg had removed, and Quay took the rest as mined for good.
A miner fills its own block with 16 coins of small deposits, which the reorg gives back, and picks a txid that sorts after them. The lender then lent on, and raised no alarm:
`a_double_spend_stops_it_even_if_the_reorg_takes_a_whole_block_of_other_deposits`. Such a deposit would also have spoilt every Sweep of its pool, until its honest neighbours had to be refunded (reasoned).
Those facts are now partial, as they are with too many spends, and the next ones bring the rest. The same goes for deposits that a reorg moves:
`quay_learns_where_every_deposit_is_after_a_reorg_of_more_than_one_blocks_facts_can_name`. A lender offers nothing while facts are partial.
Ordering the list by value would have shown the lender its loss, but left the spoilt Sweeps.

**A deposit that a reorg keeps out for two days pays its depositor twice (low, open).** Quay may by then have written the advance off and forgotten the row:
`a_deposit_that_is_mined_again_after_quay_forgot_it_is_minted_to_its_depositor`. The vault is whole, and the lender loses what a double spend would have cost it. This was [fixed later](bugs/K25-forgotten-advance.md).

**What held, by reading alone.** A held or replayed offer lands only on the tip, Sweep and limit that it names. A lender's own advances on unburied blocks add up to no more than its limits whenever it lends.
A reopened address doesn't find a minted deposit again. No new way was found to overcharge a depositor.

## The mirror and the vetoer

The aim was to steal a lot by making an honest watcher or operator lack, drop or misjudge its graph, or run out of time or memory first. Three tests failed before their cures, and all three attacks take 9 sequencers.

**One huge row could stall the vetoer (high, fixed).** A snapshot may add a lot that lists a million signers, and only a tag ties a Claim to a lot. Each claim on it took 0.4 seconds to dismiss, and a review sends nothing until it ends:
768 claims held a real Veto up for 316 seconds. About 210,000 would outlast a Take's timelock, and 3 million an Escape's (derived). Now a covenant with more signers than members is refused at once, and a review reads each lot from the mirror once:
`decoys::many_claims_on_a_lot_with_a_huge_row_delay_no_veto`. That also keeps a verdict from being filed under a graph that arrived in the middle of a review (reasoned).

**Unknown rules let Quay replace a graph (high, fixed).** An operator that is left behind copies rows with proofs, from states that no replica has compared with an earlier one. A new lot's row could carry an old lot's number, and the mirror
filed it under that. Only lots whose Sweep was signed with this disk were safe, so founding lots were not. Now the mirror replaces no graph: `unchecked_rows::` in `cluster_trust`, where the test itself runs the copying on the operator's disk.

**They also let one number end the process (fixed).** The mirror listed the keys of all the stake trees that Quay had counted, so a count of 2^50 aborted it. Now it lists 128 at a time. The trust page admits that rows can exhaust memory, but this took none.

**Open, reasoned.** Rosters that come that way are not checked either. One with tens of thousands of keys would make each made-up lot slow to derive, and a panic in the watcher ends its operator's process. A roster with the highest operator number caused none.
The whole cure is for the vetoer to judge the lots that it signed on a thread of their own, from rows that it has checked.

**What held, by reading alone.** With sealed Takes off, one dishonest operator and an honest Quay, no way was found to make a watcher drop a graph early or dismiss a real claim.

## What an exchange relies on

The aim was to have an exchange that follows [the guide](../docs/guides/history.md) credit a payment that it didn't get, credit one twice, or miss one in silence. The tests are in the follower's `indexing.rs`, and each failed before its cure.

**Retired keys could write payments into an exchange's own indexer, in two ways (high, fixed).** Clients take no read, snapshot or outcome from a committee of which 6 keys have retired, but a stream of blocks took any age. One upstream node with those keys
and 3 cheats' could make up a past. An index never takes a block back, so the false payments stayed, and those heights no longer counted as lacking.
- A new indexer took the liar's blocks, though it had heard of every handover, since only the liar had a block 1. Then it went on from an honest snapshot. It now treats such blocks as pruned: `a_new_indexer_takes_no_block_on_the_word_of_retired_keys`.
- A gap was filled by a replay from the genesis, which nothing tied to the chain that the indexer was on. The blocks must now lead to the node's own head before any is recorded: `a_gap_is_filled_only_with_blocks_that_lead_to_the_indexers_own`.
  That costs a second download, and 32 bytes of disk a block while it lasts.

**Low, reasoned, and now in the guide.** A memo can hold a NUL, which stops a receiver that stores it as PostgreSQL's `text`. `prove` doesn't vouch for a cursor, so a stranger's indexer can hide later payments even from a caller that then turns to an honest one. Nor did the guide say what to do when `prove` is false.

**Low, reasoned and open.** A node with no index still executes such blocks. It isn't ready meanwhile, and then takes a snapshot or stops with an alarm. A liar among several nodes with block 1 can waste the replays for which it is picked.
A transfer between two of an exchange's accounts has one `webhook-id`, so a replay for an account that was added later is ignored as seen.

**What held, by reading alone.** A webhook's place across kills, replays and gaps that are filled in part. Pages and `payments` while a gap is being filled. Keys that collide. A deposit's events under reorgs and advances. Refused transfers, and the quoting of memos in CSV.
