# A second review of changed tests, and of bugs that were closed unfixed

An independent review read the changes to existing tests, checkers and scenarios from `59dbfd79` to `fd99f1fe`. It ran nothing, so no claim that a test passes or fails was checked.

## 1. Changed tests

| test, checker or scenario | has a row | verdict |
| --- | --- | --- |
| `scenarios/check/bank-run.toml` | Yes | **Looser, and changed after it failed.** Its seed, load and limits stay, but a halt for good now passes, since owners consent. P16 allows that halt, so the old form asked for more than is promised. But the new form is not as strict: consent is written at every restart, with no check that `history_lost` was raised first. The old form should stay as an expected failure of TD1 |
| The simulation's limit on a payment to itself | Yes | **Looser, and changed after seeds failed.** One that also gives Quay a stake tree may pay the lasting rate and a tenth, up to 0.5 coin, where it had 0.1. The operator's manual allows that, and every output is still checked, so the old limit was wrong |
| The audit's check of statements | Yes | As strict: every line must be equal. But it now knows a claim's child by the same signs as the books, so it can't catch a mistake in those signs |
| The simulation's figures for the books | Yes | As strict, with the same caveat. `fd99f1fe` narrows the rule to one output and no other loss |
| The second checker: `returned`, `balances`, `repaid` | Yes | Stricter than its first form. Only sums of fees that could apply pass, and a lender's remainder must again be a whole number of least fees. Near a reorg, a depositor's gain is still not tied to its lender's loss |
| Its spoiler `repaid_a_unit_short` | Only in N2602 | As strict. One doubtful advance still skips it, but it now says so |
| `test_a_mint_returns_…` | **No** | Stricter: it also checks the lender, to the unit |
| Tests of keys on Keelchain, in both wallets, after U27's cure was undone | Yes | As strict as at `71af2dfb`, or stricter. The relay's `no_parameter_that_swells_…` is strict again |
| `a key waits for each payment…`, `a key's two tries exclude each other…`, and `a_try_waits_unless_…` | **No** | **Deleted with the cure, so looser than at `59dbfd79`.** The first and last tested only its mechanism. The second tested that a payee is paid once. Its heir, an expected failure, covers an undone coin, but not the order of coins. The command line has no such heir |
| `two_copies_that_cross…` | Yes | Stricter than at `71af2dfb`. Looser than at `59dbfd79`: it no longer sends both tries and asks that the payee is paid once |
| `two_orders_under_one_id_…`, now `of_two_deposits_under_one_id_…` | **No** | As strict about the race, with deposits for payments. It loses the cure's wait, and its check of `keelchain_floor` |
| `a_node_that_is_behind_the_wallets_coins_…`; `a key whose coin was undone…`; `a key that another copy has paid…` | **No** | Stricter: a restored wallet too; a wallet with no other coin too; each state on the way |
| K44's expected failure | Yes | It no longer asks for the bond, which the rule never took. Its heir is sound, and exact about credit and bond. It doesn't assert the burnt stake, nor that the lot is held equally long |
| `a_fee_rate_that_is_raised_…` | Yes | As strict: no bond pays, and an unpaid deed is refused. All of its gifts are now top-ups, so a funding with a top-up is left to `recovery::refounding` |
| `a_deposit_that_another_side_minted_…`; `an_operators_follower_takes_no_block_…` | Yes | Stricter: they must now pass. Each bug keeps a new expected failure |
| `members_on_images_from_before_a_payout_…` | Yes | As strict. Its order of copying changed, but it still demands the hold-back, and for Keelchain's reason |
| `recovery::refounding`; `a_payout_a_release_and_a_take_…`; `bad_peers_clocks_and_chains_…` | Yes | Stricter. The second reverses an assertion that was the bug |
| `no_genesis_is_made_from_a_deed_for_other_rules` | Yes | As strict. Rules 3 are now accepted, and held to the stored bytes |
| `one-claimant-is-enough.patch` | **No** | As strict: the same bug, test and message, on new lines |
| `plans_lost_to`; `play_the_next_release` | No | The same. Only helpers were split out |

Other changes only add tests. The new expected failures of N2405 and N2406 list four and three seeds, but stop at the first that fails, so the others may never run.

**Deleted files.** None by mistake. `anchors.rs` and `anchors.ts` went with U27's cure. The audit's two examples are back, as they were at `71af2dfb`.

**Promises, since `71af2dfb`.** `promises.md` is unchanged. **`assumptions.md` is weaker by one sentence:** for a deposit to an address from its time, a replaced sequencer now counts as a cheat for good, and not only until its lots have migrated. That is true of the design, but it narrows the first trust row, and so every promise that assumes it.

## 2. Bugs that were closed unfixed since `71af2dfb`

| bug | verdict | why |
| --- | --- | --- |
| K44 | Stands | Cancelling gains nothing over withholding a Release |
| TE2 | Stands | The two histories leave the same file |
| U22 | Stands | A refund before a conflict is buried can pay twice. P33 still promises the reclaim with only a quorum |
| U35 | Stands | Once no node has the blocks, the two runs look alike |
| U17 | Stands for a replaced owner | For a hot key the file names a cure itself: a refund key from a cold wallet |
| K24 | Stands for new users, while openings are free | Its expected failure doesn't show that case: the file admits that a cure would pass it. Its user should have no coins. The file also says both that anyone can replay an opening, and that no third party can |
| N876 | Stands for a whole cure | A lost mempool looks like cycling. But "the only cure" is too strong: it doesn't weigh excusing a few such blocks, while enough are left to reach the ceiling |
| LD4 | **Stands only in part** | Its third case is a choice, as it admits. The first two assume that the old holder is gone. One that leaves willingly could hand its heir its share, which a repair gives the heir anyway, with no helpers. Neither the file nor the design weighs that |
| TD6 | **Refuted in part** | Its own second option cures an address that is turned off after the upgrade, and was dropped only because it misses the others. Its third cures all, if for 30 days an emptied account must pay to turn `fast` back on at an old address. That is a price, and no impossibility. It should be open, or say that it was chosen |

TD1 had its status before, and only its text changed.
