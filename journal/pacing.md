# Timeouts that adapt

## The problem

The independent check found three faults in Quay.

1. With 3 cheats among 10 sequencers (`scenarios/check/small-every-cheat.toml`), Quay ran for 0.7 s and stood
   for 4.8 s, over and over. An equivocator splits the votes, and facts that nobody else sees leave the voters
   waiting, so each such turn cost the whole 1.6 s timeout, in every round.
2. With 3 of 7 sequencers a second away (`very-slow-third.toml`), Quay made no block at all. We had listed
   fixed timeouts as a known limit, but a slow link is no fault that the trust table excuses.
3. With every sequencer's disk empty, they certified a second chain from the genesis.

The engine's timeouts are set when it starts, and it has no call to end a view.

## Options

Only the last was built; the others were ruled out by reading the engine.

| option | why not |
| --- | --- |
| Refuse the blocks of a leader that we hold evidence against | Only the nodes that saw both votes hold it, too few for a skip. A leader that proposes nothing leaves nothing to refuse. |
| Refuse unseen facts at once | An honest leader is often the first to see a Keelchain block. |
| Restart the engine with longer timeouts | It consumes its channels, and every start must pass the rejoin rule. |
| Sign and send our own skip votes | They would bypass the engine's log, which is what keeps them from contradicting its votes. |
| Jump the engine's clock forward to end a view | Every peer would then look silent, and the next honest leader could be skipped. |
| **Give the engine a runtime whose clock can be slowed, and whose view timer can ring early** | Chosen. |

The engine still makes every vote, and its safety rests on no clock, so a mistake here can only cost time.
The price is one piece of inside knowledge: the task named `voter` sleeps only on its view's timer. The
version is pinned, and the tests below fail if that changes.

## The rules

They are in `consensus/src/pace/pacer.rs`. Numbers are for 12 sequencers.

- **A lost view ends at once.** When 4 have voted to skip a view, no block can be confirmed in it, so the
  rest join them. Three cheats can't bring that about. A view whose votes are split [ends a little later](bugs/N2800-a-split-view-waits-out-its-timeout.md).
- **A leader that wastes its turn is passed over.** A turn that overruns by the leader's timeout is a strike,
  whatever the cause, and a good turn takes one off. With one strike a leader gets one turn in 8, and with more
  one in 32. Nodes may count differently, but the chances fall on fixed rounds and 8 divides 32, so there are
  always rounds in which all of them wait. If more than 3 leaders do as badly, the network is to blame and none
  of them is passed over. With 30 s turns the rule is off: a timeout is small beside a round there.
- **Timeouts double** with each turn that times out after 3 have with nothing confirmed, up to 16 times. Three dead
  leaders in a row therefore cost what they did before, and a halt, in which no turn ends, changes nothing. They halve after 8
  blocks in a row that would have fitted the halved timeout.
- They also double when 4 leaders' latest blocks each took longer than the timeout, which came [later](short-of-cpu.md#four-loops).

### The timers that these rules start from

| | 30 s turns | 100 ms turns |
| --- | --- | --- |
| least time between blocks | 50 ms | 50 ms |
| an idle leader makes an empty block after | 600 ms | 200 ms |
| a leader that proposes nothing is passed over after | 1.2 s | 400 ms |
| or once its echo is overdue by | 400 ms | 400 ms |
| a proposal that gets no quorum is given up after | 2.4 s | 1.6 s |
| a leader is skipped at once when its links have closed, or it is unheard for | 2.45 s | 1.65 s |

After a block of 64 requests or more, the next gathers until 300 ms after it (200 ms from 1,024 requests up), or until there is news of
Keelchain. With short turns, a leader holds on to its turn for the first 100 ms of that. If a quorum is over 50 ms away, it gathers for a quarter as long.

## A second founding

Among themselves, sequencers with empty disks can't tell their second start from their first. A flag for the
first start would stay in someone's configuration, and the age of the genesis says little, since a true start
may be late. Operators hold certified headers, so a sequencer asks them all before it makes or votes for a
block 1. One proof is enough to stop it, with the alarm `history_lost`, and no operator can forge one.
That check [missed too much](bugs/PF1-second-genesis.md), and is now made at every start.

## Results

In the simulator (`cargo test --release -p harness --test simulated`, seed 1, 100 ms turns), with the new
code switched off by hand and then on:

| | off | on |
| --- | --- | --- |
| 3 of 12 equivocate: blocks in 10 s, of at most 200 | 36 | 193 |
| 3 of 12 sit on their turns | 86 | 193 |
| 1 of 4 proposes facts that no other sees: blocks in 20 s, of at most 400 | 66 | 327 |
| messages take 0.7 to 2.1 s | no block | blocks; afterwards a killed leader costs under 3 s again |
| every disk is lost | a fork | a halt and an alarm; backups bring the first chain back |

With real processes on a busy machine, one run each:

| | before | after |
| --- | --- | --- |
| `small-every-cheat`: longest stall | 4,840 ms | 1,621 ms |
| `small-every-cheat`: confirmation, median and p99 | 430 and 4,568 ms | 55 and 1,072 ms |
| `very-slow-third`: longest stall | as long as the delay lasted | 11 s |
| `very-slow-third`: confirmation, median | none | 4.3 s |

Both scenarios still failed the 2-hour promise. In `small-every-cheat`, once the operator's bids after a reorg had been
mended too, 40 of 965 withdrawals were late, by at most 2 blocks. The three that we traced were mined at height 30,
reorged, mined at 36, reorged again, and mined at 42: the 2 hours have room for one deep reorg, not two. In
`very-slow-third` 201 of 597 were late. There a round trip takes as long as a Keelchain block, which stands for ten
minutes, and the only honest operator is as far away; Quay made about one block in 7 s.
[two-hours.md](two-hours.md) takes it from there, with timeouts that are fitted to measured round trips.

## What went wrong

At first a leader also joined the others in skipping its own view. A wiped leader then gave up before it could
contradict itself, and `the_same_leader_is_caught_equivocating_if_the_rejoin_rule_is_blinded` failed: the test
of the rejoin rule would have passed with no rule. Now a leader proposes first, and the test is unchanged.

## Known limits

- A cheat that always delivers just in time, up to 400 ms late with short turns, earns no strike. One that
  alternates good and bad turns wastes about one turn in 9 (derived, not run).
- A restarted node begins with no strikes and no backoff.
- While timeouts are stretched, a dead leader costs that much more, until 8 quick blocks halve them.
- The rejoin rule's wait of 2 to 3 s isn't stretched. In a network that has backed off, a returning node may fall back on
  its log where the others would have moved on without it. That widens the chance of the one vote left open in
  [the rejoin rule](rejoin.md), which can't fork Quay.
- The founding check needs one operator that is up and ready. If all of them are down too, or have restarted and can't
  catch up, a second chain still begins. Sequencers can't yet restore their state from an operator.
