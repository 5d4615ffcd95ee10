# A deposit key that no absence stops

Figures marked *prototype* are from an independent review's throwaway build of 2212981f, on 12 shared cores.

## The problem

A deposit's key path was the MuSig2 key of all 40 operators. If each is away 1% of the time, one is missing a third of the time. Every deposit was then swept by its rescue leaf:
115.5 vbytes in place of 57.5, and 4.7 ms of FROST on the machines that run consensus. [Tuning that path](deposit-rush.md) gained a fifth, and reached its floor.

The rescue leaf already gives a deposit to nine sequencers and one operator. We wanted the key path to ask for just that, so that it is the usual path whoever is away.

## Options

The times are derived.

| key path | vbytes | signing, ms a deposit | stopped by | verdict |
| --- | ---: | ---: | --- | --- |
| All operators, as before | 57.5 | 6.1 | Any one of 40 | The problem |
| None: always the rescue leaf | 115.5 | 4.7 | Four sequencers | 19 vbytes more a crossing, which breaks the limit of 110 |
| Nine named sequencers and one named operator | 57.5 | 1.4 | Any one of 10, for the address's whole life | Moves the problem |
| FROST inside MuSig2 | 57.5 | about 4.7 | Four sequencers | No library has it, and we write no cryptography |
| A key for each set of three absent sequencers | 57.5 | 30 | Four sequencers | 220 keys |
| **A key for each pair in a group of four, and one key that all operators share** | 57.5 | 2.4 | Two sequencers of one group | Chosen. The prototype saved 1.9 ms a crossing. |

## The design

Seat `s` is in group `s mod 3`, so founders who list one region's sequencers together spread them over the groups. Each group has six pairs, and each pair holds one secret key.
The key path is the MuSig2 key of those 18 and of the **operators' key**. Three members of a group hold all six of its keys, and sign with two each. Any one operator signs with the last.

Four absent sequencers include two of one group, so no eight can sign. The same holds for any committee of `4k`, since `3k` is never less than its quorum. Other sizes, and bridges with the veto on, keep the key path of all operators.

**Pair keys need no dealer.** The two holders hash their ECDH secret with their own keys and the founders' digest. So a key and a configuration still restore a node.
Both post the public key on Quay, and it counts when they agree. Posts are filed under the holders' own keys, so they outlast every change but the replacement of a holder.
A newcomer gets no key of an earlier roster. For old addresses its seat counts as absent, and the FROST share that it is given covers that.

**The operators' key is dealt.** An operator derives it, and encrypts it to each seated operator's key, by ECDH and a secretbox. It takes those keys from its own replay of the roster chain, and not from the state.
It signs the public key together with the digest of the seated operators. Each operator that can open its copy says so on Quay.
Once over two thirds have, Quay appends `Change::DepositKeys` to the roster chain, with the pair keys, the operators' key and the dealer's signature. Dealers take turns of three blocks, so one that deals rubbish costs a turn.

- Wallets and signers check that signature as they replay the chain. Without it, nine sequencers could name an operators' key of their own. The pair keys may rest on Quay's word, as the FROST key does.
- A roster has deposit keys only if its own change brought them. So every later change drops them, with no rule for each kind, and no stored roster or network file changed its encoding.
- Dealings are filed under the operators' digest. A change of sequencers reuses the dealing, and a change of operators reuses the pair keys. The signed digest keeps a dealing that a leaver knows from being replayed.
- Until the keys are made again, a roster has the key path of all operators.
- Only a roster that has a FROST key gets deposit keys. Two replacements in one group end an old address's key path, so it needs a rescue that outlasts them.
- An address's terms are in its script tree, and its keys come from its roster. The rescue leaves are as they were.

**A plan names its Sweep's signers**: the three most reliable sequencers of each group, and one operator that has acknowledged the dealing and signs the plan's lots. Equal operators take turns.
If a group lacks three, the plan uses the rescue leaf. So does a deposit that has missed a block, if any sequencer doubts two of one group and nobody doubts nine. Each new coordinator would otherwise lose a plan to the same two cheats.

Once the graphs are stored, a signer that fails is replaced within the same plan, since the Sweep's txid and size don't depend on who signs. The plan's revision then rises, and all draw new nonces.
A second failure in a group needs a new plan. Every signer of the Sweep checks the graphs and the fee caps first.

A sequencer answers once a round for both of its keys, so the coordinator counts and blames members, as before. It also sets up each MuSig2 session once for the two.
A Sweep is signed in pieces of 128 inputs, on the signers' worker threads. An operator that signs only graphs derives one address a plan, where it derived all.

**Every operator saves every graph**, because only one of them now signs the Sweep. Its watcher already copied them from Quay, but dropped one if Quay did, and verified none.
The signing log now lists each graph that was signed and not yet seen. At each Keelchain block the operator checks those against its mirror, and keeps a true copy until Keelchain rules its lot out.
If a lot is mined and no true copy has come, it raises `graph_withheld`.

## Who can spend a deposit

| coalition | before | with deposit keys |
| --- | --- | --- |
| All operators | Yes | **No** |
| 8 sequencers and all operators | Yes | **No** |
| 12 sequencers | No | No |
| 9 sequencers and an operator of the address's roster | Yes | Yes |

A test pools the real secrets of all 4,096 sets of sequencers. With an operator, 64 of the 220 sets of nine can sign, 48 of the 66 sets of ten, and every larger set. [The trust tests](trust-tests.md#a-deposits-key-path) list the rest.

## What was measured

The whole bridge has not been timed with these keys yet.

## What it costs

- With all operators up, a plan now depends on nine sequencers too. Of 66 pairs of absent sequencers 18 force the rescue leaf, and of 220 triples 156 do. Two cheats in one group can force it for good.
- One sequencer can keep the keys from being made, by disputing its own. Addresses then have the old key path, and its partners raise `duty_failing`, which names it.
- An old address could be swept for as long as its operators stayed. It now needs its sequencers or their heirs, and FROST's shares pass to five seats at most. After that it has one spare less for each replacement, and in the end can only be refunded.
- Each change of members makes two rosters, or three for a sequencer, and each is announced on Keelchain for 0.001 coin.
- A leak of the operators' key can't be traced to one operator.
- An operator derives each graph twice: to sign it, and to check its copy.
- Nothing is deleted. Addresses that were given out need FROST for good.

## What an attack on paper found

An independent review found no coalition that gains a spend, and confirmed the counts by enumeration. It found these:

| first draft | attack |
| --- | --- |
| Every change of members dropped all the keys, and both holders had to post each | One dead sequencer then blocked new keys for good. |
| A plan named any present operator | A dealer could give the honest one a bad copy, and have it struck as a spoiler. |
| The alarm for a missing graph went by Quay's state | A captured Quay would show that operator a branch with no such lot. Rescues allowed this already. |

Building it changed these parts of the mended design:

| the design had | why not |
| --- | --- |
| A pair key counts after a day if only one holder has posted | A cheat could post a false key while its partner was down, and the partner would then be blamed in every plan. Keeping the posts across changes is mend enough: new posts are needed only after a replacement, when the FROST key needs all twelve anyway. An upgraded bridge with a dead sequencer gets its keys once that is back or replaced. |
| Pair keys hash the network's id | That id is the genesis' digest, so a genesis could not hold them. |
| Founders put the first keys in the genesis | The ceremony has one round. Deposit keys would add two and the FROST key that they need three, to save about an hour. Founders make both on Quay, side by side, and the keys come in the same block as the FROST key. A devnet's genesis does have them, as a second roster whose announcement is already buried. |
| The lots' substitutes are the Sweep's nine | They are chosen by the same ranking, so they mostly are. Forcing it would have made substitutes depend on the groups. |
| The Sweep's operator is any holder | It must sign the plan's lots too. Counting it among a plan's members would have let a captured Quay have it sweep into lots that it doesn't guard. |

One guess was wrong in the code. A pair key first hashed the ECDH secret alone, and a test with toy keys gave two pairs the same one, since 1 × 6 is 2 × 3. Real keys never would, but the hash now covers both public keys.
