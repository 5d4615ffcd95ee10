# A deposit key that no absence stops

**Status: designed, and not built.** Figures marked *prototype* are from an independent review's throwaway build of 2212981f, on 12 shared cores. The others are derived.

## The problem

A deposit's key path is the MuSig2 key of all 40 operators. If each is away 1% of the time, one is missing a third of the time. Every deposit is then swept by its rescue leaf:
115.5 vbytes in place of 57.5, and 4.7 ms of FROST on the machines that run consensus. [Tuning that path](deposit-rush.md) gained a fifth, and it is now at its floor.

The rescue leaf already gives a deposit to nine sequencers and one operator. We want the key path to ask for just that, so that it is the usual path whoever is away.

## Options

| key path | vbytes | signing, ms a deposit | stopped by | verdict |
| --- | ---: | ---: | --- | --- |
| All operators, as now | 57.5 | 6.1 | Any one of 40 | The problem |
| None: always the rescue leaf | 115.5 | 4.7 | Four sequencers | 19 vbytes more a crossing, which breaks the limit of 110 |
| Nine named sequencers and one named operator | 57.5 | 1.4 | Any one of 10, for the address's whole life | Moves the problem |
| FROST inside MuSig2 | 57.5 | about 4.7 | Four sequencers | No library has it, and we write no cryptography |
| A key for each set of three absent sequencers | 57.5 | 30 | Four sequencers | 220 keys |
| **A key for each pair in a group of four, and one key that all operators share** | 57.5 | 2.4 | Two sequencers of one group | Chosen. The prototype saved 1.9 ms a crossing. |

## The design

Seat `s` is in group `s mod 3`, so founders who list one region's sequencers together spread them over the groups. Each group has six pairs, and each pair holds one secret key.
The key path is the MuSig2 key of those 18 and of the **operators' key**. Three members of a group hold all six of its keys, and sign with two each. Any one operator signs with the last.

Four absent sequencers include two of one group, so no eight can sign. The same holds for any committee of `4k`, since `k` is never more than the cheats that it allows. Other sizes, and bridges with the veto on, keep today's key path.

**Pair keys need no dealer.** The two holders hash their ECDH secret with the network's id. So a key and a configuration still restore a node, and replacing a sequencer changes only its three keys.
Each holder posts the public key on Quay. It counts when both agree, or after a day if one has posted and the other hasn't disputed it. The founders put the first keys in the genesis. A newcomer gets no key of an earlier roster. For old addresses its seat counts as absent, and the FROST share that it is given already covers that.

**The operators' key is dealt.** An operator draws it, and encrypts it to each seated operator's key. It takes those from its own replay of the roster chain, and not from the state. It signs the public key together with the digest of the seated operators' keys. Each operator that can open its copy says so on Quay.
Once over two thirds have, Quay appends `Change::DepositKeys` to the roster chain, with the pair keys, the operators' key and the dealer's signature. Dealers take turns, so one that deals rubbish costs a turn.

- Wallets and signers check that signature as they replay the chain. Without it, nine sequencers could name an operators' key of their own. The pair keys may rest on Quay's word, as the FROST key does.
- A change of operators drops the operators' key, and a change of sequencers that seat's three keys, so a leaver never holds a later roster's key. The signed digest keeps an old dealing from being replayed.
- Until the keys are made again, a roster with every seat filled has today's key path. One with an empty seat has none: see [retiring a seat](retiring-a-seat.md).
- Only a roster that has a FROST key gets deposit keys. Two replacements in one group end an old address's key path, so it needs a rescue that outlasts them.
- An address's terms (account, refund key, speed, fee cap) are in its script tree, and its keys come from its roster. Neither changes the other. The rescue leaves stay as they are.

**A plan names its Sweep's signers**: three unlisted sequencers of each group, and one operator that has acknowledged the dealing. If the lots need substitutes, they are those nine. If a group lacks three, the plan uses the rescue leaf, as today.
Once the graphs are stored, a signer that fails is replaced within the same plan, since the Sweep's txid and size don't depend on who signs. All then draw new nonces. A second failure in a group needs a new plan. Every signer of the Sweep checks the graphs and the fee caps first, as now.

**Every operator saves every graph** as Quay stores it, because only one of them now signs the Sweep. An operator looks on its own Keelchain node for each lot in its signing log, and raises an alarm if one is mined whose graph it never got.

## Who can spend a deposit

| coalition | today | with pair keys |
| --- | --- | --- |
| All operators | Yes | **No** |
| 8 sequencers and all operators | Yes | **No** |
| 12 sequencers | No | No |
| 9 sequencers and an operator of the address's roster | Yes | Yes |

## What it costs

- With all operators up, a plan now depends on nine sequencers too. Of 66 pairs of absent sequencers 18 force the rescue leaf, and of 220 triples 156 do. One cheat can force it for good, by disputing its own keys, which is today's cost of one absent operator.
- Sequencers sign 18 times a deposit, 0.27 ms each for nine of them, off the thread that executes blocks.
- A leak of the operators' key can't be traced to one operator.
- Nothing is deleted. Addresses that were given out need FROST for good.

## What its tests must show

Enumerate all 4,096 sets of sequencers against the keys that they hold. Have a captured Quay show wallets a forged operators' key, and a replayed dealing. Sweep an address of each release with an operator away.

## What an attack on paper found

An independent review found no coalition that gains a spend, and confirmed the counts by enumeration. The design above has its mends for these:

| first draft | attack |
| --- | --- |
| Every change of members dropped all the keys, and both holders had to post each | One dead sequencer then blocked new keys for good. |
| A plan named any present operator | A dealer could give the honest one a bad copy, and have it struck as a spoiler. |
| The alarm for a missing graph went by Quay's state | A captured Quay would show that operator a branch with no such lot. Rescues allow this today. |

For the builder: `Context::covenant` is now both the deposits' key and the lots'. Its users that mean the first are `output/deposit.rs`, `RosterAnnouncement::of`, `Part::of_sweep` and `Part::task`. The announcements' own script must not change.
