# One operator checks a block's signatures for all

*Replaced by [one state machine, and attestations on Quay](trust-in-quay.md). What follows is the earlier design.*

**With the veto off, operators take turns to check the requests' signatures in large Quay blocks.** The others take a signed attestation in place of their own check. No row of the trust table changes.

## The problem

Forty operators each checked every request's signature: 20,000 for each Keelchain block at five times the peak. That was 3.8% of an operator on a processor with AVX-512 (measured with `perf`).
Without AVX-512 a signature takes [three times as long](cpu-a-crossing.md#the-operators-curve-work), so about 11% (derived).

| option | why, or why not |
| --- | --- |
| Trust the certificate, for all requests or for transfers only | Nine sequencers could forge a transfer to themselves, withdraw it under a true signature, and have honest operators carry the vault out. The table says that they can't without an operator. |
| Check a sample, or large amounts only | One forged row is enough, and a thief can make many small ones. |
| Check a transfer only once its coins reach a withdrawal | The unchecked signatures must be kept without limit, and the saving depends on the workload. |
| Attest in a later Quay block | No new calls. But operators would act on unchecked state for a block or two, or delay every Payout by as much. |
| **Take one operator's word, before executing** | Below. |

## Why one operator's word is enough

The table already says that 9 sequencers together with one operator can rob the vault, unless the veto is on. A certificate and an attestation are the word of exactly that coalition.

| who cheats | what happens to a forged request |
| --- | --- |
| Up to 8 sequencers, and any operators | It gets no certificate, since an honest voter checks every signature. |
| 9 or more sequencers, and no operator | No operator attests to it. Each then checks the block itself, stops, and raises `quay_invalid_block`. |
| 9 or more with an operator, veto on | There are no attestations. Every operator checks every signature, as before. |
| 9 or more with an operator, veto off | **Honest operators execute it, and may front a withdrawal of the stolen coins.** Before, they would have stopped. |

That last row is what moved. Those cheats could already take the whole vault with their own seal. They could also already take what operators front, by depositing, withdrawing, and robbing the vault before operators were repaid (reasoned).
Now they need no coins of their own for that, and operators raise no alarm. Relays and lenders still check every signature. So did an operator that listed no others, until [N105](bugs/N105-joiner-asks-for-no-vouch.md).

*An [independent review](reviews-of-the-cures.md#attestations-and-unchecked-roots) found that nine sequencers could already forge balances with no operator, by a snapshot. That now works [only on an operator that is starting](vouching.md).*

An attester's key is taken from the rosters that follow from the founders, and never from Quay's rows, which a snapshot can forge. Operators still execute every block and derive all that they sign.

## How it works

A turn is 8 Quay blocks, and goes round the operators that aren't benched. The attester checks a block before executing it, and signs its body's digest. The others ask it over HTTP, and the call is held until it has.
So they wait about as long as their own check would have taken, and one round trip more. Blocks of under 64 requests are not worth a call, and at the real pace that is nearly all of them.

A silent or lying attester costs the others 400 ms once in its turn, and they then check for themselves. One that answers just in time can delay each of its blocks by that much. The wait is for all the blocks that arrived together, so delays don't add up.

Afterwards, ed25519 was 0.2% of an operator at five times the peak, with no AVX-512 (measured). [docs/reference/performance.md](runs/performance.md#five-times-the-peak-on-one-machine) has the whole runs.
