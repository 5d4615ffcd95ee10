# Faults at the peak

The fault scenarios were written at a twentieth of the peak. This is what changed at the whole of it.
[The table of runs](runs/fault-scenarios.md#at-the-full-peak) lists every run.

I expected trouble in the rescue path's bytes, in block space during a storm of claims, and in catching up from an empty disk with 400,000
wallets. None of those failed. What did was the one scenario in which deposits are *meant* to pile up.

## Signing a backlog in vain

In `lights-out` the last honest operator dies, and leaves 39 that sign graphs and then withhold the Sweep. They are benched, which stops every plan.
A bench that stops every plan [lets everyone back after a block](benching.md). Quay then planned every waiting deposit again, and the cheats
spoiled those plans too.

At 25 deposits a block the queue fits in two plans, so nobody noticed. At 500 it reached 14,175 deposits, or 29 plans, all on the rescue path.
Each costs the sequencers 3.3 s of CPU for its [FROST seal](frost-seal.md). That is 96 s (derived) each time that the cheats came back, on a machine
with 40 to spend in a block. In a shorter version of the scenario, 43% of the whole machine's time went on FROST shares that nobody would use. Quay slowed from about
45 blocks for each of Keelchain's to fewer than one, and users' requests waited up to 91 s.

So an attack that should only stop deposits also held up transfers and reclaims, and it cost the cheats nothing.

My first guess was execution, since 52 nodes each plan 14,000 deposits again. The profile gave all of execution 7%.

Only the chosen option was built.

| option | why, or why not |
| --- | --- |
| Keep the cheats on the bench | The honest operators may be there too, and Quay can't tell. The simulation has already shown where that leads. |
| Seal in script again | 14 times less CPU, but the waste still grows with the queue, and every rescue is three times the size. |
| Ask the operators first, and seal only if they answer | Adds a round to every honest rescue, and a cheating stand-in could waste the seal anyway. |
| Send one trial plan, then all the rest | The cheats sign the trial. |
| Narrow planning after every spoilt plan | One cheat could then throttle a healthy bridge. |
| **After a standstill, one plan at a time, and one more at once for each that is signed** | Chosen. To waste more plans at once, the cheats must let that many Sweeps be signed first. A bridge whose bench never stops every plan is unchanged. |

It is TCP's slow start, in `ledger/src/bridge/deposit/signing_window.rs`. A window of one would let a cheating coordinator stop all deposits by sitting on
its plan, so only the plans of the present Keelchain block count against it. Honest signers that come back to a full queue need six rounds of signing
to reach the usual 48 plans (derived).

| one run each, 8 cores | Quay's p99, before | after | longest stall, before | after |
| --- | ---: | ---: | ---: | ---: |
| `lights-out` at the peak, 5-second blocks | 74.6 s | 1.4 s | 12.8 s | 1.2 s |
| The shorter version: 30 blocks of 4 s, 20,000 wallets, no honest operator from block 4 | 9.5 s | 0.8 s | 8.2 s | 0.7 s |

The later build also had early Takes. With 2-second blocks on 32 cores, the p99 is 338 ms. The cheats can still waste one plan after another, which
keeps about as many cores busy as the peak does when it is being carried.

## Too little CPU is a cliff

`handoff-reorgs` and `bad-week` use 35 to 40 core-seconds a block at the peak. With 40 they pass. With 32 or 24 they don't run a little late: Quay drops to
a block every several seconds, and the queue grows until the load ends or memory runs out. In the two runs that didn't run out, it cleared by itself afterwards.

The profile of a sequencer in that state is flat. The largest item that was plainly waste was going over the pool four times a second, to drop dead requests and send
overdue ones again: the dropping alone was 9% of the samples. I made both eight times rarer while 4,096 requests were waiting. **It showed no gain.** Two runs of `handoff-reorgs` with it fell behind
sooner than the one without, though their build had other changes too, and their machines' speed varies. It was in for the six runs on 32 cores, and has since been taken out.

These were my guesses then. [Short of CPU](short-of-cpu.md) has what counting showed, and the cure.

- Clients send each waiting request to another node every 4 s, so a queue makes its own load. Turning requests away once the pool holds more than a few blocks' worth would bound that, and the memory.
- A starved signer misses heartbeats and is benched, which moves deposits to the rescue path just when its CPU can't be spared.
- One starved run had used 287 views for about 80 blocks. The work on a block whose view times out is mostly lost.

These runs put 64 nodes on 8 cores at 120 to 300 times real time, so a real deployment is far from this cliff at the peak. A flood of paid requests might
still push it there.

## Testing with too few cores

A longer block keeps the load of each block and lowers the load of each second, and it found the one defect above. It flatters whatever is timed by the clock: with 5-second blocks,
losing the leader and three operators added nothing to any wait, and with 2-second blocks it added a block to the slowest deposits'.
