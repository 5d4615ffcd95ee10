# Tests that changed with the redesigns

An independent review, which ran nothing, read the changes to existing tests, scenarios, checks and planted bugs from `f7564643` to `7acbf161`.
Most replacements are judged by their names alone. It didn't read `pins.txt`, the wallet's vectors, or the changes to `business::feed`, `business::firm` and the Python tests of the service.

No scenario's seed, timing or faults changed, and no limit was raised.

## Looser

| test | what it no longer shows | what would restore it |
| --- | --- | --- |
| `deposit-rush`, `operator-away` | Their deposits take the new key path. Old addresses still need a rescue, and nothing now plays 3,000 of those a block. | A copy of `deposit-rush` with `old_addresses = 1` |
| `an_ejected_operators_attestation_counts_for_nothing` | Its replacement has an operator that left, and none that was ejected. | The same test after a false Claim |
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
