# An eighth check of the promises, January 2027

An independent review brought the checker of [the seventh check](promise-check-2027-01-g.md) up to date with the documents, and ran it at `f08b7490`. Each run was made once, on 32 shared cores at a load average of up to 117.

**No promise broke, and nothing failed from starvation.** Later changes to overload and timeouts are not covered.

## What the documents now promise

| promise | change | checked |
| --- | --- | --- |
| P3, P32 | A withdrawal with no deadline gives up the 2 hours, and always has room. The limit on the others holds also while nobody pays | Every other rule of withdrawals is applied to it. The limit was never reached, so its room proves little |
| P17 | A block holds 16,384 requests, not 4,096 | Yes |
| P20 | New deposit addresses may be shed too | Newly: no reclaim is shed, a retry is in 1 to 10 s, and shedding ends with the flood |
| P29, P30 | A swept deposit may be advanced for a third of its timeout. The limit counts only advances that are not repaid | The depth, newly. The older, stricter limit is kept |
| P44, P46 | An operator that starts from a snapshot on an empty disk raises `quay_untrusted`, and takes a lot a day until another vouches or its owner consents. One in quarantine always fronts | Yes. Any other reason for that alarm is now a failure |
| new | A bridge adds lanes until it has 191, and pays for each baton once | Yes, from 32 |
| new | Partial Payouts; fair shares of the budget; three Escapes and the recovery leaves (P34); rescues of lots (P42); small stakes | No |

The checker was eased only where the documents were: P17, P3 for the new kind of withdrawal, and owners' consent when every operator has lost its disk. The new kind comes on top of the old load.
As before, no signature, certificate or Merkle path was checked, no member cheated, and no upgrade was played.

## The runs

| seed | sequencers, operators | faults | checks, all held | requests | withdrawals, all paid (with no deadline) | deposits minted, double-spent, refunded |
| --- | --- | --- | ---: | ---: | ---: | --- |
| 1401 | 7, 5 | `mix,lights_out_old,many_lost,reorgs`: 6 reorgs | 114 | 2,624 | 657 (128) | 451, 36, 3 |
| 1402 | 7, 5 | A flood in a halt; every sequencer wiped in turn; four operators wiped; all five wiped and down for 8 blocks; 8 reorgs | 111 | 6,177 | 876 (168) | 410, 54, 1 |
| 1403 | 4, 3 | A flood at one sequencer, while two others run for 10 ms of each second; a reorg | 103 | 6,521 | 283 (50) | 243, 0, 2 |

- **Four withdrawals took 42 blocks** in 1401, and one of them had a deadline. Quay had no quorum for about 30 of those blocks, and reorgs of 5 and 4 followed. The documents promise 12 only with a quorum.
- **The flood in 1402 was not shed.** Its 2,700 requests were spread over every node, and all landed within a second of the halt's end. Seed 1403 was added to reach shedding: it had 4,679 refusals, 514 of them for new addresses.
- **Wiped operators** were vouched for within seconds while one had its disk. With all five wiped, each kept its alarm for 24 blocks, four of them through a power cut, until its owner consented. They paid in time, one claimed a lot, and the others none. That is shorter than the run's day, so no second grant was seen.
- **Quarantine was never seen.** An operator that was cut off was sent to a snapshot, and offered Payouts 2 s later, but neither its log nor its `/health` showed the alarm. It was probably vouched for first; that is reasoned, not shown.
- **Each record was spoilt in 28 ways, and one was missed**, in 1403: an old answer after a restart, as no node had restarted. That spoiler now adds a restart to such a record, and is caught in the same one. No check changed, and nobody else has read that change.

## Repeated at e5f2bf3e

The authors ran the same three seeds after the reviews' fixes, beside a build and other tests. In 1401 and 1402 every check held. **In 1403 one broke**: of 148 requests that were sent again after their expiry, one was answered 202, which is no final answer.
That is not traced. A node that was behind would answer so (reasoned).
