# A review of the manual

An independent review checked the rewritten manual at 8657ffca. **Two of 30 statements were too loose, and are mended.** The five guides that CI doesn't run worked, as far as they were tried.

## The draw

A script cut `docs/`, `README.md` and `ARCHITECTURE.md` into sentences and table rows of 8 words or more, outside code blocks. It shuffled those 2,016 with Python's `random.Random(2243)`.
We took the first 30 that could be checked, and so passed over 8: three instructions, three whole promises or their conditions, and two summaries of measurements.

| Checked against | Statements that were true |
| --- | --- |
| The code | A memo's fee, and its size; the cookie file; a deleted account's key; no version 2 output to pin; signers derive what they sign; refounding needs every operator; a follower stops at a fork; `unknown_rules`; `TurnsFailing`; how a deposit's wait is counted; a lot's key; Redeem; the feed's proofs; an index's backup, and its sources; a false Claim gets no Release; room for `/health`; when that is 200; the simulation's flags; a plan after one confirmation; `heir`; Rust 1.95; *Refused*; the faults' load at the peak |
| A test that pins the page | A Redeem's size |
| The journal's runs | `handoff-reorgs`' waits; five times the peak on 32 cores |

| Too loose | In fact |
| --- | --- |
| `LedgersApart` means that the heights have disagreed for 5 minutes | They must differ by more than one block |
| A key and a configuration are enough to come back | A node also needs the genesis, and after a lost disk a member may need its peers or its owner's consent |

Outside the draw, the rewrite had dropped three terms from the rule by which an operator believes a spike in fees. The simulation's books cite that rule, so it is restored.

## Names

Every source path in `ARCHITECTURE.md` exists. So do the 119 tests and modules that [the trust tests](../trust-tests.md) named, but for two rows whose module `admitted` was then renamed. Those are mended.

## The guides

These used the programs of d5af2fae, so they don't cover the wallets' later changes.

| Page | Done | Not done |
| --- | --- | --- |
| README | The devnet made a deposit and a withdrawal, and served the wallet | The build |
| Installing | The devnet, `mine`, and the faucet with its limit | `scripts/release` was only read; `cargo install`, `--keep`, `--exec` |
| Moving coins | The command-line block, and a repeated `--id` | The browser, a signer, `bump`, `cancel` |
| Integrating | Every block, with Bob's wallet | |
| History | `history.payments`, both lists, signed webhooks from a second relay, and their replay | A second secret |
| Custody | A rotation, 2 of 3 owners, the hot key's limit, a request submitted twice, and 3 addresses | `--old`, `--refund-to` |

Our first try at Integrating was rejected, rightly: we had just rotated Alice's key away for Custody.
