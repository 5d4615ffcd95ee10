# Retiring a silent seat

**Status: designed, and not built.**

## The problem

Only an operator's own signature, or a false claim, can unseat it. So one that goes out of business is in every later address, and once 14 of 40 have gone, no newcomer can get its 27 consents.

## Options

| who decides | against |
| --- | --- |
| Two thirds of the operators, as if it had left | The first trust row allows 39 cheats. They could remove the honest operator, and the vault would migrate to a key that only they hold. It also fails just when it is needed, with 14 gone. |
| Nobody: count consents among the live | A wallet that replays the roster chain can't tell who was live. |
| **Quay, as an ejection that takes no bond** | Chosen. |

## The design

Quay notes the Keelchain height at which over three sequencers began to [list](signer-availability.md) an operator. Any request of that operator's clears it, and an operator that finds itself listed sends one each day.
After two `escape_blocks`, which is four weeks, a seated operator's owner may ask Quay to retire it, by a command. At most one seat is retired in a week. The last seated operator can't be, and with the veto on nobody can.

A retirement is a new `Change::Retired`, which carries the asker's signature. The seat still counts, as after an ejection, so every later lot has substitutes and the stricter recovery leaf. It makes no lot due a migration.

Being retired is a state of its own, since an ejected operator may not pay, and an exiting one's lots migrate. It keeps its credit and its bond, can pay withdrawals, and can claim or redeem the lots of its rosters.
**Its own signature alone seats it again**, by `Change::Returned`, and the lots then migrate as for a newcomer. It gets its bond back only by leaving for good.

**Addresses need one more change.** Without [deposit keys](pair-keys.md), an address's key path is the seated operators'. If the honest one is retired, cheats could take new deposits.
So while a seat is retired, a roster with no deposit keys gives addresses no key path. Wallets see that in the chain itself, and one that doesn't know the new change gives no address. A committee that is no multiple of four then pays for a rescue on every deposit.

## What an attack on paper found

An independent review found that the first draft weakened two trust rows. The design above has its mends, which nobody has attacked yet.

| first draft | attack |
| --- | --- |
| A retired operator was treated as exiting, and had no way back | One cheat rotates its key, every lot migrates, and the honest operator is gone for good. The cheats then pay nobody, and veto every Escape. |
| A retirement was a plain `Change::Ejected`, which any operator's node could ask for | Operators check ejections against Keelchain, and silence can't be checked. Nine sequencers could show one operator a branch in which the other 39 are silent. |
| Every later roster with an empty seat lost its key path | The chain doesn't say when a roster was made, so old wallets would derive another address. It also hit bridges with the veto on. |
