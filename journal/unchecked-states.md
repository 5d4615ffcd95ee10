# What an operator does on a state that it couldn't check

*Replaced by [one state machine, and attestations on Quay](trust-in-quay.md). What follows is the earlier design.*

**With the veto off it always goes on paying. It takes no lot if it has checked earlier blocks, and one a day if it has checked none.**

## The problem

An honest Quay that has dropped its old blocks and nine captors with a forged snapshot send an operator the same bytes. Two tests showed that we had it wrong both ways.
An operator that ran throughout stopped paying, which broke promise 3 inside the first trust row ([H3](bugs/H3-operator-away.md)). One with an empty disk believed anything, and captors could drain the vault through it ([K45](bugs/K45-empty-disk-trusts.md)).
So a rare row was guarded at the cost of the first, and even that guard had a hole.

## Options

All reasoned. The costs are with 40 operators, a float of 500 coins each, and lots of at most 500 coins.

| option | promise 3 with one honest operator | what nine captors get |
| --- | --- | --- |
| As it was: pay only after an outage of its own, and trust on an empty disk | Broken after a cut of the links to the sequencers alone | The float of one that is just back, and the whole vault through an empty disk |
| Stop on any unchecked state | Broken after every lost disk too | Nothing |
| Quarantine on any unchecked state | Holds until its coins run out. After a lost disk, a key and a configuration are no longer enough | Every float: 20,000 coins, a hundredth of the vault |
| **Quarantine, and a ration for an empty disk** | The same, and a quiet bridge goes on for good | The same, and 500 coins a day for each empty disk, while every alarm is up |
| A proof of execution | Holds | Nothing. It takes months ([K46](bugs/K46-nine-and-an-operator.md)) |

The choice deleted the code that guessed whether an operator had been away: a thread that watched the wall clock, and a call to Keelchain every second.

## Details that mattered

- **An empty disk now checks from the genesis if the blocks exist.** It used to take the facts of the blocks that it caught up on for true. Without this, founders who start a second after Quay would all be on a ration, with nobody to vouch.
- **The ration limits signatures, and not requests**, since a forged state can hold any number of reservations. A Claim commits to a lot's number and a Redeem to its output, and captors can pair those as they like.
  Our first design granted "a lot", by which they could have had one of each. A grant now names one or the other.
- **A grant is on disk before it is used.** The rest of the standing is written in the background, and a snapshot can crash an operator.
- **The day is the Take's wait in the genesis**, counted by the operator's own Keelchain node. A snapshot can forge both the settings and Quay's time.
- **An operator on a ration vouches for nobody**, and any in good standing can vouch for it, from the founding.

That last point may make landmarks needless. They exist because a deceived newcomer could have vouched for a forgery, and now it can't. We kept them, since they also keep one owner's consent from ending the others' quarantine.

## What is left

A lone honest operator that lost its disk at the peak needs its owner's consent within about a block, since a lot a day is far less than it pays.
