# What Quay costs with nothing to do

With no traffic, 64 nodes took two cores: 1.0 at the sequencers, and 1.0 at the operators. The same work goes on at the peak, where it was a quarter of a
crossing's cost. This entry covers Quay's part, and not the operators' scans and polls.

Figures are from `blocks = 10` with no traffic, and `perf record -e cpu-clock -g`, on a shared EPYC machine. **Work that didn't change cost up to half as much again in a busy
hour**, so counts and shares of one profile say more than cores do.

## Where it went

| cores, before | | for |
| ---: | --- | --- |
| 0.33 | The engine and its files | 4.7 blocks a second, each with three ballots |
| 0.29 | The links' thread | About 415 messages a second, each way, at each sequencer (derived) |
| 0.28 | Heartbeats, at both ends | 624 calls a second |
| 0.13 | Certificates, outside the engine | Two checks of each at a follower, and one at a sequencer |

Little of that is computing. A heartbeat took 450 µs, of which its Schnorr signature and the check were a fifth. The rest is HTTP/2, two system calls, and waking cold
threads. So the cure is fewer messages, and not cheaper ones.

## What was changed

| change | gain | what it costs |
| --- | --- | --- |
| **Sequencers take turns to call the roll**, and one that finds a member late alerts the others. Each still accuses only on its own calls. | 156 calls a second, from 624: 0.21 cores (derived) | A broken link between just two nodes is found within 4 s, not 1. A dead member is found as soon as before (derived), or a second later if three sequencers in a row are down too. |
| **A certificate that all voted for isn't passed on**, since the honest voters alone are a quorum. Any missing vote brings back the old behaviour. | 155 fewer messages a second at each sequencer (derived) | The first certificate after a fault is 50 ms late, for a peer that couldn't assemble it. |
| **Echoes rest** for 4 s while views are on time and a quorum is near. | 82 fewer (derived) | Links that turn slow are measured up to 250 ms later, or 750 with long turns. |
| **A process remembers its last 128 good certificates.** | 0.05 cores: the second check is gone from the profile | Nothing. The client and the replica both still ask. |

With all four, the sequencers took 0.86 cores against 1.00, one run each. The machine was busier for the second: Keelchain, whose work was the same, took 0.11 against 0.09.
Scaled by that, the sequencers lost about 30%. **So the aim of half is missed.** Two thirds of what remains is the engine, its files and its links, for each block.

## What went wrong

The first rule held back every certificate that followed a unanimous one. `a_last_block_that_is_notarized_but_not_confirmed_is_proposed_again` failed, as it never heard
of an epoch's last certificates. No ballot follows those, so a peer that lacked them would never have shown it. What is held is now sent when an epoch ends, and
only three are held after each unanimous confirmation. The test is unchanged.

## Not built

- **A MAC in place of each call's signature**, from a key exchange between the two members' keys. With a quarter of the heartbeats left, signatures on all calls are about
  0.35% of the cluster at the peak (derived). It is the right way to authenticate answers, which aren't yet. But a caller must then know the callee's key, and "I am behind" must
  still be sayable by a node that has never heard of the caller.
- **One view in a short turn.** The second view of a 100 ms turn is nearly always skipped, which is one ballot in three. But real turns of 30 s gain nothing, and a stored vote log
  depends on the number of views.
- **Fewer empty blocks.** Nearly all that is left is paid for each block, so this would cut the idle figure by two thirds. It would gain nothing at the peak, and real turns
  already make an empty block only every 600 ms. It was [built later](resting.md), for those turns.
- **Encoding a block once for all its followers.** That is 0.2% of the peak's profile.
- **Dropping the sequencer's own check of the engine's certificate**: 0.02 cores. It is what shows that clients will accept the certificate.
- **Fewer flushes.** Each vote is flushed before it is sent, and that is inside the engine.
