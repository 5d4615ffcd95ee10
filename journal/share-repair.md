# A new sequencer gets its seat's old FROST shares

## The problem

An address names its roster's FROST key for good, and exchanges keep addresses for years. A replaced sequencer took its share away, so each replacement cost those addresses
one of their three spares ([LD4](bugs/LD4-old-address-needs-more-than-a-quorum.md)).

## Options

These were weighed by reasoning, and only the last was built.

| | |
| --- | --- |
| Retire old addresses | Nobody can stop a customer from paying one. |
| Reshare the key on a new polynomial | The library can refresh shares among their holders, but not deal to new ones, and we write no cryptography. Old shares would stay good anyway: each follows from its holder's key and Quay's state. |
| **Repair the seat's share for the newcomer** | The library has it. The newcomer learns only what the replaced holder knew. |

## How it runs

It takes four rounds of requests, one in each Keelchain block, beside the DKG of the new key. The newcomer names a mailbox. Nine holders each split their part among the nine, each sends the newcomer
the sum of what it got, and the newcomer checks the total against the seat's public share and confirms. The sums stay in Quay's state, so the share comes back from an empty disk as the others do.
The helpers are those who would seal, so one that is accused of silence is replaced, and the repair begins again.

## What a cheat can do

- **Copy a box.** Mailboxes are those of the DKG, and a sealed box doesn't name its sender. As we first designed it, a cheating helper could have sent an honest one a box from the DKG as its own piece, and a cheating newcomer
  would have read that secret off the total. Each box now starts with a hash of the repair and its sender.
- **Collect shares over the years.** Three of a key's makers may cheat, and so may each newcomer, in turn. So shares are repaired for at most 5 seats of 12, or 1 of 4, which leaves cheats one short of a quorum.
  A seat that has had a repair can have any number more. This adds nothing to the standing risk that replaced holders keep their keys.
- **Spoil it.** A wrong piece shows only in the total, so nobody is named. The newcomer doesn't confirm, and after 24 blocks the repair begins again with other helpers. Three cheats can spoil every try.

## Cost

For each earlier key, 20 requests of up to about 1 kB, and a row of about 1.7 kB for good. Those sizes are derived. No independent review of this design has been made.
