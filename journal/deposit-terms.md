# An address commits to its terms

## The problem

Three faults had one cause: what a depositor agreed to was in Quay's state, or nowhere, and not in the address that was paid.

- [GE2](bugs/GE2-a-fee-that-the-wallet-never-showed.md). An independent test paid 0.001 coin at 30 times normal fees, and 59% of it went to miners. Quay's rule allowed 75%. No signer checked even that.
- [TD6](bugs/TD6-opening-from-before-the-upgrade.md) and [WW3](bugs/WW3-no-standard-deposit-after-a-fast-one.md). `fast` was a flag that a free request set, and anyone can replay a free request. We had added a fee, a table of expiries and an exception for empty accounts, and both bugs were what those still missed.

## The design

`DepositTerms` has the account, the refund key, `fast` and a fee cap. The address's unspendable leaf, which named the account, now commits to the two choices as well. The tree's shape is the same, so no witness grows and no tweak is added.

| Where the cap could be | Result |
| --- | --- |
| In the free opening | It can be replayed or evicted, as `fast` was. A signer can't check it against a captured Quay. |
| In the address, as any amount, as sBTC has it | A wallet that has only its words can't find its refunds. |
| In the refund key, by a tweak | An outside signer can't follow, and every address costs another tweak. |
| **In the address, as one of three shares** | Chosen. A refund looks at six addresses under each roster. |

The caps are 1%, 10% and 50% of the deposit. None is over 1 coin: 10% of 5,000 coins is no protection, and a full Sweep at 100 times normal fees costs 0.4 coin.

### The standard terms are the old address

"Not fast, and 10%" commits to the account alone, so it has the script that every earlier address has. Nothing that was given out changes, a service's customers keep their addresses, and those addresses gain the cap.
The other way was to give old addresses the 75% that they had. That leaves GE2 open for every address in use, and makes seven addresses to search.

The binary encoding keeps the old form too. Archived deposits are under the archive's hash, and saved proofs hold them, so that form must stay readable for good.
Other terms put 32 bytes that are no key where the refund key was, and go on with the key and the choices, much as segwit marks its transactions. They take 34 bytes more.

| Encoding | Tables to convert |
| --- | --- |
| Two more fields | `addresses` and both of its indexes, `deposits`, `plans` and `unsweeps`, and a second decoder for the archive in both languages |
| **A marker** | `addresses` loses its last byte |

An address that was fast is now standard. `open_address` with `fast` is rejected, because its sender would pay the standard address and expect an advance. Ignoring the flag would have kept such programs running, with a wrong idea of what they had.

### The default

A Sweep of one deposit is 154 vbytes, or 212 with an operator away, and starts at 1.25 times the going rate.

| Default | The least deposit is held above | With an operator away | GE2's 0.001 coin at 10 and 30 times |
| --- | ---: | ---: | --- |
| 5% | 2.6 times normal fees | 1.9 times | Held, held |
| **10%** | 5.2 times | 3.8 times | Held, held |
| 20% | 10.4 times | 7.5 times | Loses 19%, held |

With the seal in script, a rescue of the least deposit costs over 5% at normal fees, so 5% would strand it. Outbidding was already limited to 10%.

What 10% does to the scenarios that raise fees, derived from their log-normal sizes:

| Scenario | Deposits at high fees | Held, with all operators up or one away | Why its limits still hold |
| --- | ---: | ---: | --- |
| `claim-storm` | 1,150 | 0.2 to 0.5 | It allows refunds. |
| `bank-run` | 1,000 | 0.2 to 0.4 | Fees fall after 10 blocks, and planning lasts 36. |
| `long-squeeze` | 19,500 | 4 to 8 | Fees fall at block 225, and planning lasts until 281 at least. |
| `bad-week` | None | 0 | |

### Holding a deposit

A deposit joins a pool only if it could pay for a Sweep of its own. That was the rule before, with 75% for the cap.

Testing its share of the real pool would let more cross: in a full Sweep a deposit pays for 58 vbytes, so the least one would cross up to 14 times normal fees. We didn't build that.
A quote couldn't say whether a deposit would be held, and two deposits with different witnesses can keep each other out for good: each is dropped in turn from the pool that they always form.

A share can still be more than a Sweep of one's own, in a pool with a higher rate, larger witnesses or more lots. `sweep_within_caps` drops those that are over, and prices the rest again.
It works out the outbidding of a stuck Sweep inside that loop. Done once beforehand, a replacement that then lost a payer would pay too little to enter the mempool.

Two things that the first draft got wrong:

- **A retry's rate must stop at the cap, and not hold the deposit.** Retries pay up to 4 times the going rate. At twice normal fees, three coordinators that withhold their Sweeps would have left the least deposit held until its refund.
- **Held deposits must not count as a backlog.** With the 1% cap, the least deposit is held at normal fees. So 2,000 of them, which their sender gets back, would have kept an overloaded Quay from reading any new deposit.

### The signer's check

`fees_are_within_caps` takes the fee from the Sweep's own inputs and outputs, and not from the plan's field. Signatures cover each input's script and value, so false terms give a transaction that Keelchain refuses.
It runs before any nonce, share, rescue or seal. An operator's deposit to its own key pays for migrations, and may be used up. The signer goes by its own chain of rosters for whose key that is.

### What a deposit costs the common path

One comparison for each deposit in planning and in signing, and one lookup in a table that is normally empty. An opening is 34 bytes longer, since our wallets now name the account in it.

## Terms and keys

An address is `tweak(roster's key, join(roster's rescue tree, join(refund leaf, terms' leaf)))`. The roster gives the first two, which are all that a `RosterAnnouncement` holds. `OwnPaths` gives the rest, and knows no roster.
They meet only in `DepositOutput::new` and `RosterAnnouncement::address`.

So a new roster version can change the key path, say to pair keys, with no change to the terms, their encoding or the cap's check, and all six addresses follow.
It must keep the Refund's leaf as the only one that ends in a timelock, which is how [a theft](bugs/GE1-a-stolen-deposit-is-reported-as-refunded.md) is told from a Refund. Whoever signs by the new key path must call `fees_are_within_caps`.

## What is left

- The web wallet offers only the default cap. It finds and refunds deposits under all three.
- Customers' addresses have only the standard terms.
- A wallet's estimate is for a Sweep that every operator signs. The cap is the only figure that is certain.
- A Refund's own fee has no cap, since its owner signs it.
