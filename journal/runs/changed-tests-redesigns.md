# Tests that changed with the redesigns

An independent review, which ran nothing, read the changes to existing tests, scenarios, checks and planted bugs from `f7564643` to `7acbf161`.
Most replacements are judged by their names alone. It didn't read `pins.txt`, the wallet's vectors, or the changes to `business::feed`, `business::firm` and the Python tests of the service.

In that range no scenario's seed, timing or faults changed, and no limit was raised.

## Looser

| test | what it no longer shows | what would restore it |
| --- | --- | --- |
| `deposit-rush`, `operator-away` | Their deposits take the new key path. Old addresses still need a rescue, and nothing now plays 3,000 of those a block. | Restored by [two copies](review-before-the-release.md#files-that-changed-since-2212981f) with `old_addresses = 1`, which have not been played |
| `an_ejected_operators_attestation_counts_for_nothing` | Its replacement has an operator that left, and none that was ejected. | Restored for Quay's rule, in `bridge::attestations`, with no real processes |
| `twelve_sequencers_pass_no_forged_request_by_attesting_…` | `sequencers_cant_attest_in_an_operators_name` has no real processes. | A case in `trust::forged_requests` |
| The halt in `repayment::` | It waits for the window by turning the veto on. No real processes now play a halt and a pre-signed Take with it off. `takes::` does, by hand. | Sequencers that refuse prompt Takes |
| `first-back-shuts-the-door.patch` | It plants another bug, for a unit test. Nothing shows that `a_cheat_cannot_keep_an_honest_sequencer_on_the_bench` can still fail. | Naming that test, if the new bug fails it |
| `seed_1008941_…` | It is no longer expected to fail, but nobody traced why it passes. [N2406](../bugs/N2406-late-after-a-replacement-and-reorgs.md) keeps one seed. | A trace |

The tests in `signers::` and `stalls::` are as strict as before, because their yard pays an address of the founders' roster. The path that wallets now use has three tests in `signers::shared_keys`, and a new scenario.

## Looser because the rule changed, and no further

| test | change |
| --- | --- |
| `stake_inflation` | A lot counts as closed to the honest operator only on its turn, or if it can't be redeemed either. One lot takes 8 stake outputs in all. The stock must now never reach 0. |
| The fuzz target `bridge_requests` | A refused request may write three more keys, each named exactly. Their values are unchecked. |
| The tests that use a crew | Their lots now go by prompt Takes. Only `takes::` and one test in `attacks::turnover` turn those off. |
| `recovering_the_stake_frees_the_lot_…`, `…_settles_for_its_stake_and_a_balance` | They run with the veto on. With it off the claim is kept, which new tests assert. |
| `a_gate_spent_alone_and_a_release_in_one_block_…` | A claim that was released first keeps its lot. The margin must still be 0. |
| `rejoin::tests` | The bounds are those of a lookahead of 2, and exact. One case is new. |
| The harness's watchers | Over 24 of them know no operator, so none reads from one. |
| The simulated Quay's `start` | A newcomer waits for a replica with its handover. One that never comes still fails the test. |

## The mechanism is gone

| deleted | now |
| --- | --- |
| `cosigner::early::` (6), `rotated_key`, `a_lot_that_can_be_taken_early_…`, and the early Takes of the simulation, the search and the fuzzer | `prompt_takes::` and the operator's `takes::`. The seeds and the search must reach a prompt Take. A rotated key's is left to its operator to avoid. |
| `stays_that_are_cut_short_…`, `a_stay_on_the_bench_…`, `an_older_address_does_not_time_out_…`, and the half of `an_accused_signer_…` about returns | `cosigner::listing::`, which has each case for lists |
| The other five in `trust::attestations`, and the test of hedging | `trust::forged_requests` and `attested::`. |
| The three tests of the ration, `a_stranger_that_asks_for_vouching_…`, `neither_a_second_snapshot_…`, `a_vouch_for_a_second_snapshot_…`, and those of old backups and footholds | `attested::` and `trust::quarantine`. Quarantine grants no lot, where the ration granted one a day. |
| The tests of `forward_targets`, `requests_max`, resending and `has_passed_over` | `streams::tests` and `turn_watch_tests`. The latter has one cheating stream, and one voter. |

## As strict, or stricter

| test | change | verdict |
| --- | --- | --- |
| About 40 files that accused a member | They list or strike it. Cheats that waited out a suspension are let back sooner. | As strict |
| `simulated::censors::` | 5 s in place of 20, and each cheat must have led | Stricter |
| `simulated::frontier` | Depths 1 to 5. Depth 1 is the old test, with a cut both ways. | Stricter |
| `a_repeat_is_welcome_and_a_rival_is_not` | A block takes one copy, and both leave. | As strict |
| `trust::quarantine` | Each check of vouching is one of attestations. | As strict |
| `repayment::` | Every claim must be repaid promptly, despite the fault. | Stricter |
| `signers::` | Who was listed is read from the sequencers' logs. Some tests expect a name, so a reworded line fails them. | As strict |
| `operator-away`, `peak` | 115 vbytes a crossing in place of 135, and a new floor on the share that is claimed | Stricter |
| `spoilt-rescues`, `rescues-spoilt-and-reorged` | They pay old addresses, to keep their rescues. | As strict |
| The audit, the second checker and the simulation's books | They know prompt Takes and invoices. A prompt Take must pay its claimant, and an honest operator in quarantine fails a seed. | Stricter |
| The cheat that withholds signatures | It goes silent at its own last call. | As strict |
| `recovery::old_images` | It also waits until no deposit is waiting, before the fault. | As strict |
| `business::batches`, `payouts`, `customers` | A held payout is cancelled to make it fail, and the listing of deposits has moved. | As strict |
| The wallets' tests of change and outside signers | They expect the exact fresh address. | As strict |
| The tests that name a roster | Its number is one higher. | As strict |
| The other eight planted bugs | Moved with their code | The same bugs |

## From `7acbf161` to `b6b252ca`

The same review read these too, and ran nothing.

| test | change | verdict |
| --- | --- | --- |
| `scenarios/rolling.toml` | Its drain went from 9 blocks to 30, after it had failed. | **Looser.** Nine was under a claim's 13, so the failure was false. Nothing shows that it needs 30. |
| `no_challenge_is_buried_under_a_storm_of_claims` | Its lots, batches and deposits are capped lower, so that its 120 lots aren't gathered. | **A changed workload.** The lots to claim are the same. Each is now half of the largest, and the default limits are not played. |
| The crew | Operators report their coins in only two files. | **Looser than the product.** The other tests never meet a refusal for want of coins. |
| The audit's `no room` | It is also excused if no sound operator has reported enough for all that is unsettled. | Looser with the rule, and further: coins that several hold between them don't count. |
| The second checker's `no room` | It is also excused if the poorest operator has reported too little. | It was looser, since one poor or lying operator excused every refusal. It now has the audit's bound. |
| The audit's balances | An operator's may be higher by what Quay says it repaid for stakes. | Looser with the rule. Only snapshots hold Quay to that sum. |
| `nor_do_lots_that_nobody_gathers_…` | It no longer asserts that none of its lots is due to be gathered. | Looser with the rule |
| `no_report_widens_the_lanes_…` | A report may now shrink the room. A new test bounds what a liar takes away. | Looser with the rule |
| The forecasts of the API and the wallet | Some are a block later, and one has no deadline. They are still exact. | As strict |
| The simulation's bound on a bid | It is a rung higher while an outgrown Payout is a rival. | Looser with the rule |
| The audit's tariff, and `traffic::` | They follow the new fee. The test that used `trickle` for it now has growing batches. | As strict |
| `a_short_batch_is_paid_in_time_…`, and the tests of K15, K29 and N2600 | They are no longer expected to fail. N841 keeps a busy case that is. K29's asserts that the credit is gone. | Stricter |
| `restocks_after_a_burst_with` | It counts the burst's own lots, and not the vault's. | As strict |
| `backlog::`, `migrations::`, `migrated::`, `large_vaults::`, `floats::` | They close batches, or have larger or more lots, to keep their cases. | As strict |
| The tests that keep Quay awake | They count the same blocks, but no longer on a Quay that is left alone. `resting::` has that. | As strict |
| The harness's endowment | Quay is founded with a resting stock of stake outputs, not an ample one. | Stricter |
| `evict-a-chain-of-payouts`, `keep-nothing-back` | Only their context moved. | The same bugs |
