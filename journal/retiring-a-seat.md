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
After two `escape_blocks`, which is four weeks, any seated operator may ask Quay to retire it. The last seated operator can't be retired, and with the veto on nobody can.

A retirement is a `Change::Ejected`, so the seat still counts. Every later lot has substitutes and the stricter recovery leaf. It makes no lot due a migration.

The retired operator is treated as one that is exiting. It keeps its bond and credit, can pay withdrawals, and can claim or redeem the lots of its rosters. So an honest operator that comes back still keeps the 2 hours.

**Addresses need one more change.** Without [deposit keys](pair-keys.md), an address's key path is the seated operators'. If the honest one is retired, cheats could take new deposits.
So a roster that is made from now on, with an empty seat and no deposit keys, gives addresses no key path. That also keeps one side of a fork from stealing new deposits by ejecting the honest operators.
