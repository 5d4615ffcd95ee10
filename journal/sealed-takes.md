# A second lock on the Take

## The problem

A false claim was stopped by one thing: a Challenge mined within `take_blocks`. Independent reviews kept that Challenge out of blocks in
two unrelated ways, without ever outbidding it, and each time one operator robbed the vault past honest watchers. One parked a sealed
Release on the ticket. The other raised the mempool's floor over the Challenge's fixed fee. Both are mended, but they are two members of a class:
anything that keeps one transaction out of blocks for a day. Paying the miners is a third, and no mempool rule mends that.

## The options

| option | a Take, in vbytes | if no Challenge is ever mined | if Quay halts after a Release |
| --- | ---: | --- | --- |
| The Challenge alone, hardened | 195 | every claimed lot is lost | the Take goes on |
| The Take spends an output of the Release | not built | safe | the Take goes on |
| **The Take needs the seal, and Quay stores it** | 456 | safe | it goes on if the seal was stored |
| The same, with the seal fetched on the day | 456 | safe | it waits, if Quay is down on that day |

The second would be best, but the covenant signs the Take's inputs before the lot exists, and a Release's id depends on receipts
that come long after. The FROST key would make the seal one signature, but not every roster has one, and it takes two rounds that one signer can spoil.

We chose the third, as the genesis setting `sealed_takes`, on by default. [graph.md](../docs/concepts/graph.md#the-second-lock) has the scripts.

## What that makes of the Challenge

With the lock on, **the Challenge no longer protects the vault.** A false claim takes nothing whether or not anyone watches, so promise 4
rests on 4 honest sequencers of 12. What is left to the Challenge is to burn a cheat's stake, and to end a claim whose Release never came.
Even the stake is safe from it if the miners are bribed: the cheat takes it back a block after the window. Its bond is lost all the same.

Nor is the Challenge a second line behind the seal. Whoever can seal a false Take can seal the Release that disarms the Challenge, so 9 sequencers
and an operator rob the vault as they did before. The two locks don't add up; the weaker has been made unnecessary.

So by default this is a bridge of pre-signed covenants and a 9-of-12 seal, and hardly an optimistic one. We think that is the honest end of the road on
a chain whose script can't check a proof: the game's only judge was already the seal, and the game added a dependence on miners. It is kept whole all the same.
With `sealed_takes = false` it was the only guard, and the reviews' attacks on the vault were played both ways. After [K54](bugs/K54-unsealed-takes-outbid.md) only a devnet could have that setting, and [it was then deleted](one-kind-of-take.md).

## What it costs

- **Bytes.** A Take grows from 195 to 456 vbytes at 12 sequencers. Claims, Challenges, Vetoes and early Takes keep their sizes. Recovering a stake takes 145.
- **Liveness.** A released claim used to need nothing more of Quay. Now it does until its seal is stored: 6 blocks after the Release, or 7 if an early Take was expected.
  If Quay never returns, that operator has fronted a lot for nothing but its stake.
- **CPU.** Every node verifies each stored seal, since the first one stays and junk from one cheat would otherwise displace it. So a lot that can be taken early
  gets one block for that before anyone seals its Take. One sequencer gathers each seal, and the turn moves with every block.

## Measured

`bribed-miners` at full size on 8 cores, at eb243b6. 39 operators make 20 false claims each, and no Challenge is mined for 60 blocks.

| `sealed_takes` | seed | false claims that matured | lots lost | violations that the audit found | honest Takes, of which early | vbytes a crossing | CPU ms a crossing |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| on | 1 | 780 | 0 | 0 | 65, 55 | 200.9 | 156.4 |
| on | 2 | 780 | 0 | 0 | 68, 52 | 205.7 | 160.3 |
| on | 3 | 780 | 0 | 0 | 59, 49 | 207.6 | 122.1 |
| off | 1 | 780 | **780** | 781 | 63, 54 | 198.5 | 155.4 |

Seed 3 ran on another machine. On that one, `peak` at a quarter of its load cost 31.2 ms of CPU a crossing with the lock on and 30.7 with it off, one run
each, and every Take was early. At full load that machine was overloaded before the first claim, so the lock's cost there is not measured.

## Wrong guesses

- The stake's leaf looks like a way round the seal, and with the same wait as the Take it is one: `stake-waits-no-longer` in `scripts/bugs` takes a lot with it.
  The whole lock hangs on that one block, so `validate` refuses a `take_blocks` of 65,535, where there is no longer wait.
- An operator first counted its wait for a seal from the Claim's height. Its view forgets a Claim soon after the window while Quay is live, so one that was
  refused the seal would never have given up. It now counts from when it first found the seal missing.
- Storing the seal was not enough. An operator did nothing about its claims until it had caught up with Quay, so one that restarted during a halt sat on
  its seals. With all sequencers down for 55 blocks and the operators restarted, the median repayment took 86 blocks. It takes 44 now that Takes go by the last state on disk.
  The slowest still waited for Quay, probably because their seals had not been written to disk when the operators were killed.
- The lock hides bugs. With it on, a watcher that misses a Challenge costs nothing, and tests that were written to catch that would pass. They run with it off,
  and a scenario now fails if any false claim outlives its window, unless miners are bribed.
