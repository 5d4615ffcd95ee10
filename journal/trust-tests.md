# The tests behind the trust table

Each row of the [trust table](../docs/concepts/assumptions.md) has tests. That includes the rows where coins are lost,
which are in bold here: such a test asserts that nothing is lost, and is expected to fail. The [glossary](../docs/glossary.md) has the terms, and
the older words in the tests' names.

```sh
scripts/test -E 'test(/^trust::/) | binary(cluster) & test(/^trust::/)'
```

- The operator crate's `trust::` tests play the production operator, watcher and state machine in one thread, on a Keelchain in memory.
  That world has 4 sequencers and 4 operators, so 3 sequencers stand for the 9.
- In those under `bin/ferry/tests`, the honest operator is a real process. The test holds the keys of all 12 sequencers, and serves it whatever they certify.
- A plain name before a colon is a crate.

## Inside the assumptions

| statement | shown by |
| --- | --- |
| All five promises hold | The [scenarios](../docs/reference/scenarios.md) with the [audit](../docs/reference/audit.md), `cheats::`, and the [simulation](../docs/internals/testing.md) |
| Every lot can repay an honest operator of its roster, though it was left out of the lot or its claim was challenged | operator: `left_out::`, `redeems::`; quay-state: `redeems::`; the end of each simulated run; `scenarios/check/left-out.toml` |
| A prompt Take needs 9 sequencers and its claimant, and repays a claim once, even on the other side of a fork | `prompt_takes::` in tx-graph and quay-state; operator: `takes::`; the search |
| Only a lender can lose by an advance, and within its limits | `scenarios/advance-reorgs.toml`; quay-state: `advances::`; the `lender` crate's tests; `operating::`: `lending::` |
| With sealed Takes, even if no Challenge is mined | `scenarios/bribed-miners.toml`; `cheats::`: `false_claims_take_nothing_though_bribed_miners_leave_out_every_challenge`; `takes::` in tx-graph and quay-state |
| If thieves hold the sequencers' keys, bribed miners cost lots | `cheats::`: `bribed_miners_lose_the_vault_its_lots_to_thieves_that_forge_seals` |
| With it off, the promises need a watcher | `cheats::`: `a_false_claim_that_nobody_watches_takes_its_lot`, `one_watcher_is_enough_to_stop_it` |

## 4 or more sequencers are down

| statement | shown by |
| --- | --- |
| Quay halts with 4 down, and not with 3 | `quay::`: `it_works_with_three_down_halts_with_four_and_resumes` |
| Mints and payouts wait, and finish afterwards. Refunds and challenges go on, and so do released claims whose seals are stored | `trust::quay_halted_mints_and_payouts_wait_while_refunds_challenges_and_released_claims_go_on` |
| With it on, a released claim goes on if its seal was stored, and otherwise waits | operator: `takes::`; `repayment::`: `stored_seals_repay_while_every_sequencer_is_down` |
| A refund needs no node of the bridge | `wallet::`: `an_address_paid_thrice_mints_twice_and_refunds_the_tiny_payment_with_every_node_down` |

## Too many sequencers cheat, with no operator

| statement | shown by |
| --- | --- |
| 6 can certify a second chain and 5 can't. An operator that is shown both raises `quay_forked` | `quay_forked_by_six_cheats_and_not_by_five_raises_the_operators_alarm` |
| **They withdraw one balance twice**, until operators notice and stop fronting | `trust::quay_forked_a_balance_is_withdrawn_twice_and_then_operators_stop_fronting` |
| **9 can slash an honest operator's bond** | `trust::quay_captured_an_honest_operators_bond_is_taken` |
| **With the veto off, 9 forge a balance in a snapshot, and operators front it with their own coins.** That is the price of promise 3 when the only honest operator has missed blocks | operator: `snapshots::a_forged_snapshot_costs_`; `quarantine::running_operators_` |
| They raise an alarm, and take no lot | operator: `snapshots::veto_off_a_forged_balance_`, `snapshots::in_quarantine_`; `quarantine::operators_that_were_all_cut_off_` |
| Nor does one that started with an empty disk, unless an attested block leads to its state | operator: `attested::an_empty_disk_`; `quarantine::one_that_starts_`, `quarantine::an_empty_disks_` |
| Nor by forging an attestation, or by using an old one | operator: `attested::` |
| Nor through light operators, by forging their rows and attestations. One with an empty wallet still vetoes every Escape | `bin/ferry/tests`: `forged_entries::` |
| Nor by moving a block's false facts below an attested block | replica: `light::` |
| A light operator alone still pays in time and is repaid, with the others dead, lying or withholding | `bin/ferry/tests`: `light::` |
| A restart clears no alarm, and skips no fact | `bin/ferry/tests`: `snapshots::a_restart_`; `going_on::` |
| One that was only cut off takes lots again once another [attests](trust-in-quay.md) | `quarantine::` |
| Nor does a false fact get past them under a made-up block | operator: `guarding::a_false_fact_cant_hide_` |
| **12 take a lot, by an Escape, when no operator is live** | `twelve_sequencers_take_a_lot_when_no_operator_is_live` |
| They can't while one honest operator is live to veto it | `twelve_sequencers_take_no_lot_while_one_honest_operator_is_live` |
| Not by lying to that operator either | `twelve_sequencers_take_no_lot_by_`: `saying_that_it_was_spent_long_ago`, `inventing_keelchain_blocks`, `halting_for_hundreds_of_blocks`, `handing_over_a_snapshot_that_lacks_it` |
| Nor by a snapshot that brings back a Sweep plan, or changes a lot, a roster or the settings | operator: `snapshots::` |
| Nor by getting it to sign a second graph for a lot, whose Challenges nobody else would hold. It refuses after a crash too, and for a lot in the vault even with an empty disk | operator: `second_graphs::` |
| Nor if it crashes just after signing a Sweep, nor by reusing a lot's number after such a crash | operator: `second_graphs::` |
| Nor by claiming thousands of made-up lots first, or one with a huge row many times, nor by undoing a lot's migration in a shallow reorg | operator: `decoys::`; `undone_spends::` |
| Nor by a forged roster, under rules that the operator doesn't know | `limits::forged_roster::` and `trust::forged_roster::` |
| Nor by upgrading Quay to rules that it doesn't know, and then giving its mirror a lot with an old number or an absurd count | `new_rules::`; `unchecked_rows::` |
| Nor by forging the fee or the payee of its Redeem | operator: `redeems::it_signs_no_redeem_`, `redeems::nor_one_that_pays_` |
| Nor by having it sign the Unsweep of a Sweep that was mined in time, or one that pays others, [with limits](unsweep.md#under-each-row-of-the-trust-table) | operator: `unsweeps::` |
| Nor by a snapshot whose rows crash it, before or after a restart, nor if its decisions hang | `absurd_rows::` |

Sequencers freeze a balance simply by refusing its owner's requests. That has no test of its own, but those in
`trust::` refuse every request.

## Too many sequencers cheat with an operator

| statement | shown by |
| --- | --- |
| **With 9, the vault is robbed** | `trust::quay_captured_with_one_operator_the_vault_is_robbed_past_all_the_honest_ones`, and `cheats::`: `without_the_veto_a_captured_quay_and_its_operators_rob_the_vault` |
| They can't pass a forged request to an operator that executes blocks | `trust::`: `forged_requests::` |
| A fork doesn't rob it, so it takes 9 and not 6. With 6 to 8, no more leaves the vault than users gave up on one side of the fork | quay-state: `forks::`, and `credit::after_a_rogue_seal_`; the forked games of [the search](../docs/internals/testing.md#the-search) |
| Nor do Redeems on both sides | quay-state: `redeems::two_sides_of_a_fork_`; the forked games of the search |
| Nor does a fork with an Escape that nobody vetoes, whichever side knows of the lot | quay-state: `forks::a_balance_is_paid_once_through_`, `forks::a_side_that_approved_the_same_announcement_keeps_the_escrow`, `forks::one_users_escrow_covers_no_harbour_payout_to_another` |
| **6 can still move a lot to an escape output**, which 9 could spend with no operator. They must keep the honest operator from signing that lot or [rescue it](#a-rescue-of-lots), the fork must last `escape_blocks`, and the veto must be off | the same tests |
| With the veto on, not even 9 rob it | `trust::veto_on_one_honest_operator_stops_that_robbery`, `cheats::`: `the_veto_stops_a_captured_quay`, and `scenarios/captured-quay.toml` at full size |
| Nor by a Redeem, for which a lot then has no path | quay-state: `redeems::with_the_veto_on_` |
| Nor can they repay a claim twice, by reporting only one input of its Take so that the claim seems to have failed | `guarding::a_captured_quay_cant_repay_a_claim_twice_by_naming_one_input_of_its_take` |
| Nor eject the honest operator, mint against a lot that cheats alone hold, and buy a guarded lot with that | `guarding::a_captured_quay_cant_buy_a_guarded_lot_`, `guarding::a_captured_quay_cant_prove_an_ejection_` |
| Nor mint for a lot whose graph it withheld until cheats had taken it | `guarding::a_captured_quay_cant_mint_for_a_lot_` |
| Nor hide approvals in a snapshot | `veto_on_an_operator_stops_trusting_a_quay_that_skips_blocks`, `absurd_rows::veto_on_a_restart_spares_` |
| Nor crash the operator that would veto | `absurd_rows::veto_on_` |
| Nor migrate lots so that the operator loses track of them | `snapshots::veto_on_a_lot_that_only_the_mirror_holds_is_guarded_from_an_operators_claim` |
| A Veto takes k operators, and no fewer | `guarding::a_released_claim_is_vetoed_by_as_many_operators_as_the_setting_asks_and_no_fewer` |
| **At k = 1, one cheat freezes the vault** | `trust::veto_on_one_cheat_freezes_the_vault` |

So 6 to 8 can spend twice inside Quay, have honest operators front one balance twice, and stop the bridge until its
members start it from a new genesis. The vault's coins are then still there. But each side has its own balances, and an
operator whose Payout came after the other side's first seal is not repaid. The vault survives on two conditions:

- An honest operator keeps its seat. One side of a fork can accept an honest operator's exit, and censor the honest
  newcomer that was to replace it.

New deposits are not safe. A side that has ejected every honest operator gives out addresses under the cheats' keys
alone, and they can steal a deposit to one before it is swept.

## 4 sequencers and 27 operators cheat

| statement | shown by |
| --- | --- |
| **With the veto off they can take Quay's stake outputs** by [the recovery leaves](../docs/concepts/graph.md#recovery-leaves), and with those every lot's Escapes | tx-graph: `every_path_with_the_veto_off` |
| They take no lot while one operator won't sign, even if 6 of them fork Quay and [migrate the lots](#a-rescue-of-lots) to their side | quay-state: `forks::nor_does_a_side_that_has_two_thirds_of_the_operators` |
| Nor if that side ejects every honest operator | quay-state: `forks::a_side_that_ejects_the_honest_operators_takes_no_lot_` |
| A running operator vetoes their claims | operator: `a_claim_by_the_recovery_leaf_is_vetoed_and_so_is_each_spare` |
| 3 sequencers can't use those leaves, even with every operator | tx-graph: `recovery_takes_4_sequencers_and_every_operator_and_neither_makes_up_for_the_other` |

## A deposit's key path

| statement | shown by |
| --- | --- |
| Of all 4,096 sets of sequencers, none can sign without an operator, and none under 9 with every operator. All operators together can't either | quay-state: `deposit_keys::only_nine_sequencers_with_an_operator_`; tx-graph: `deposit_keys::` |
| A captured Quay can't show a wallet an operators' key of its own, or one that was dealt before a leaver left | quay-state: `deposit_keys::a_wallet_takes_no_`; TypeScript: `rosters.test.ts` |
| Nor get a copy of the true one, or have it sign deposits into a lot that its holder doesn't guard | cosigner: `shared_keys::a_dealer_gives_no_copy_`, `shared_keys::a_captured_quay_cant_` |
| With the veto on no roster has shared keys, even by a seated operator's signature | quay-state: `deposit_keys::with_the_veto_on_` |
| A leaver holds none of a later roster's keys | quay-state: `deposit_keys::a_change_of_members_` |
| An operator that signed a lot, and never got its graph, raises an alarm once the lot is mined | `trust::withheld_graphs::` |

## The operators change

| statement | shown by |
| --- | --- |
| The promises hold through joins, departures and rotations | `membership::`, and the simulation with `--shifting` |
| And through replacements of sequencers, with lots from before them | `committee::`, the simulator's `handovers`, and the simulation with `--replacing` |
| Quay alone can't make a wallet or a signer accept a new operator's key | quay-state: `a_wallet_follows_every_change_from_the_founders_and_none_that_quay_made_up`; cosigner: `nobody_signs_for_a_roster_that_quay_wrote_into_a_snapshot` |
| Even all of an old roster's keys can't get coins minted against a lot that has no valid graph | quay-state: `old_addresses::` |
| Quay alone can't migrate a lot away from an operator that it ejected for a Claim that it approved, or that was never mined | cosigner: `an_operator_that_quay_left_out_keeps_its_old_lots`; operator: `guarding::with_the_veto_off_too_`, `guarding::nor_when_its_lot_is_gone_`, `rescued_lots::` |
| Nor make an operator forget a migration that it signed | operator: `the_graphs_of_a_signed_roll_are_kept_and_quay_cant_replace_them` |
| With the veto on, cheats that are ejected don't stop deposits, and no side of a fork or captured Quay can lower the number of signers by ejecting operators | quay-state and cosigner: `ejections::` |
| Nor can it replace those that it ejected with newcomers | quay-state: `a_side_that_ejects_an_operator_for_a_claim_that_another_released_makes_no_lot_without_it` |

Which operators count, when they change:

- **The honest operator must hold a seat.** One that exits signs its lots over to the others.
- **One that rotates its key** claims its older lots with the old key (operator: `rotations::*`).
- **A newcomer** can't guard, claim or redeem an older lot until that has migrated. That takes one willing operator of the
  lot's own roster, or with the veto on, all of its signers.
- **One that has left** still counts as a cheating operator in the rows above for as long as its key exists, because a
  captured Quay can show wallets an old roster.

## A rescue of lots

With the veto off, one operator and the seal can [migrate a lot](../docs/concepts/members.md#when-a-signer-is-missing).

| statement | shown by |
| --- | --- |
| Cheats can't keep a lot from a newcomer, from a new Escape or from being gathered, or keep an old seal in use | operator: `refused_migrations::`; the simulation's `migrations::`; `membership::rescue::` |
| A migration that cheats withheld can race the rescue, on one side of a fork or both, and the vault loses nothing | the search, from game 3,000 |
| The new lots have valid graphs | quay-state: `rescued_lots::quay_ends_a_rescue_` |
| An honest operator signs no rescue that it knows only from a snapshot | operator: `rescued_lots::` |
| The audit catches a theft by that path | audit: `rescued_lots::` |

Nobody can tell 39 operators that refuse from 39 that the sequencers have shut out. So a rescue also lets sequencers choose who
signs a lot that is already in the vault, as they can for a new one. Nothing is taken by that alone:

- **6 to 8 that fork Quay can move lots to their side**, with any one operator that follows that side. The lots still back
  that side's balances, and the other side raises an alarm for each.
- **9 with no operator can have one honest operator sign the new lots alone**, and keep the graphs from the rest. They take
  those lots by an Escape if that one is then down for two weeks. The others can be kept from the graphs only by a Quay that
  stops, reports the lots as stolen, or hides their spend. Each raises an alarm on those that are running, so their owners have the two weeks to
  get that operator, or a copy of its disk, running.

## All operators collude

| statement | shown by |
| --- | --- |
| **The vault is robbed**, veto or no veto | `trust::all_operators_colluding_rob_the_vault_with_or_without_the_veto` |

## A reorg removes a block that was 6 deep

| statement | shown by |
| --- | --- |
| Every sequencer and operator raises `deep_reorg`. Quay learns no more of Keelchain, so it mints nothing | `signers::`: `after_a_deep_reorg_every_signer_raises_an_alarm_and_quay_stays_where_it_was` |
| It goes on once all that it had settled is buried again, and not before | `recovery::resuming::`; quay-state: `deep_reorg::` |
| Otherwise the members can [refound it](../docs/operating/recovery.md#refounding), as after a fork or with 5 keys lost | `recovery::refounding::`; ceremony: `refounding::` |
| What was sealed before is not sealed again | `deep_reorg_stops_the_sealing_of_a_payout_that_quay_approved` |
| Operators stop fronting | `guarding::nothing_is_fronted_after_a_deep_reorg` |

[Another entry](captured-quay.md) tells how writing these tests showed two rows to be false, and what was fixed.
