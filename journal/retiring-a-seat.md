# Retiring a silent seat

## The problem

Only an operator's own signature, or a false claim, could unseat it. So once 14 of 40 had gone out of business, no newcomer could get its 27 consents.

A dead seat had two more costs: a dearer input for every deposit, and slow repayment. [Deposit keys](pair-keys.md) and [prompt Takes](prompt-takes.md) remove those for any absence, however short. That leaves admissions.

## Options

| who decides, and what the seat loses | against |
| --- | --- |
| Two thirds of the operators, as if it had left | The first trust row allows 39 cheats. They could remove the honest operator, and the vault would migrate to a key that only they hold. It also fails just when it is needed, with 14 gone. |
| Nobody: count consents among the live | A wallet that replays the roster chain can't tell who was live. |
| Quay, as an ejection that takes no bond. The key leaves later rosters. | Our first two drafts. Each attack below needed another guard: a state of its own, a way back, a limit of one a week, and addresses with no key path. |
| **Quay and one operator's owner. The seat loses only its say in admissions.** | Chosen. A dead key stays in every later roster, which has room for 160. |

## The design

It is in `quay-state`'s `members/retirement.rs`.

Quay notes the Keelchain height at which four sequencers began to [list](signer-availability.md) an operator as away. The operator clears that note by reporting its presence, which it does daily while it is listed.
After two `escape_blocks`, which is four weeks, a seated operator's owner may sign `Statement::Retire` by a command. No node does so by itself. With the veto on, Quay and wallets both refuse it.

A retirement is one row. It changes no roster, address or lot, and nothing migrates. The operator keeps its bond, its credit and its right to redeem, and its next report of presence deletes the row.
The row also lapses if the asker loses its own seat, since the roster chain could no longer check the signature.

Only an admission that is short of two thirds of all seats uses those rows. It is a `Change::AdmittedWithout`, which carries them, so a wallet checks a seated operator's signature for each seat that isn't counted.
Nobody can check the silence itself. So that change leaves an empty seat for good, as an ejection does: later lots have substitutes and the stricter recovery leaf.

A dealing of the operators' key doesn't wait for retired seats either. It did at first, so the admission that a retirement allowed ended the key path for good ([MX1](bugs/MX1-retired-seats-block-the-deposit-keys.md)).

## What cheats gain

| cheats | can | can't |
| --- | --- | --- |
| 39 operators, while the honest one is off for four weeks | Retire it. They could already admit anyone. | Take its key out of an address, or its Redeem out of a lot. Each migrated lot needs nine sequencers. |
| 4 sequencers and one operator | Keep the others' reports out of Quay for four weeks, retire them, and seat friends | Use those friends for a recovery leaf. Old outputs name the old roster, and new ones have the stricter leaf. |
| 9 or more sequencers, with no operator | Call anyone silent | Forge `Statement::Retire`, so they still can't add a key |

`tests/bridge/retirement.rs` plays each row, and `membership::retirement` runs real processes: two of four operators die, the others admit a newcomer, a new wallet's deposit is minted, and one of the dead comes back.

A `Statement::Retire` has no date, so a captured Quay can show a wallet one whose seat has since come back. That lowers the consents that it needs, but never below one from a seated operator, and nine sequencers with one operator can rob the vault anyway.

## What an attack on paper found

An independent review found that the first draft weakened two trust rows. The second draft mended each with a guard, and we then saw that all three came from taking the key out of the roster. Nobody independent has attacked the design that was built.

| first draft | attack |
| --- | --- |
| A retired operator was treated as exiting, and had no way back | One cheat rotates its key, every lot migrates, and the honest operator is gone for good. The cheats then pay nobody, and veto every Escape. |
| A retirement was a plain `Change::Ejected`, which any operator's node could ask for | Operators check ejections against Keelchain, and silence can't be checked. Nine sequencers could show one operator a branch in which the other 39 are silent. |
| Every later roster with an empty seat lost its key path | The chain doesn't say when a roster was made, so old wallets would derive another address. It also hit bridges with the veto on. |

## What is left

A retired seat still counts where every member is asked. An upgrade waits out its whole notice, and a refounding still needs that operator's key.
