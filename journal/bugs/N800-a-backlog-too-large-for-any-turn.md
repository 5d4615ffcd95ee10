# N800: Far apart, one lost turn in a run of withdrawals stalls Quay for several more

Component: sequencer and consensus
Status: fixed
Tests: `one_whose_last_messages_reach_only_some_costs_under_a_second_and_a_half`, `a_node_that_has_just_fallen_behind_asks_those_whose_votes_have_come_furthest`

It took four cures. After the first, shorter stalls and refusals remained: [run again](../runs/several-machines.md#nine-machines-again), nine machines stalled for 4.3 s and refused 38,095 requests.
[With request streams](../runs/several-machines.md#with-request-streams), two runs stalled for 3.5 and 3.1 s, and refused 18,392 and 6,346, after [RS1](RS1-honest-leaders-lose-turns.md). [With that fixed](../runs/several-machines.md#with-the-turn-watch), three stalled for 1.4 to 1.7 s. Two refused nothing, and one refused 25,635 withdrawals.
[With the last](../runs/several-machines.md#the-releases-build), two runs stalled for 1.0 and 1.1 s, and refused nothing. Nor did two of `lost-region` at `59c5cdb0`, which stalled for 1.3 s with CUBIC and 0.6 with BBR.

## How it showed

[On nine machines](../runs/several-machines.md#on-nine-machines), 3 of 12 sequencers lost power during 5,000 withdrawals a second, so every quorum needed a round trip of 240 ms. Seven seconds later Quay stalled for 16.7 s, and the run refused 95,104 requests.

## Cause

On one machine, with each step of a block logged:

1. One turn is lost, which costs 2.4 s. A full block's worth of requests arrives meanwhile.
2. The next leader takes all 14,000, or 2 MiB. Its only measure was its own time to fill the block, and it has no signatures to check and no link to cross.
3. The block takes 0.5 s to make, 1.5 s to cross and 0.5 s to execute, so it misses the view's 2.4 s. So does each later leader's.
4. Timeouts double only after four turns with no block, as three could be cheats'. Blocks shrank only after that, and the next one was full again.

The nine machines logged no views, so there the cause is inferred. It fits: nine turns ended between blocks 31 and 45, of which three at most were dead sequencers', and 22,000 requests were open in both places.
Why a full block was slow there is not known. TCP's slow start, the tunnels and 5 million wallets could each add to it.

## What was changed

If a quorum is far away, a leader takes as many requests as Quay would carry in 1.2 s at the pace of the parent block, and may always take 2,048. The parent ages with each lost turn, so each leader tries less than the last.
The 1.2 s doubles with the timeouts. Nothing changes when a quorum is close by, nor in what gets a vote.

## Runs

`three-continents.toml`'s 12 sequencers, with round trips of 80, 160 and 240 ms and the users in america; 5 operators; even blocks of 3 s. There were 15,000 withdrawals a block from block 3 to 13, and europe was cut off from 4 to 14.
Each run had 12 cores of a shared machine. `ff8393ea` was a release build, and the rest were in the dev profile. Seeds differ, and so does whether the leader is cut off.

| the link of 240 ms, and wallets | build | longest stall, s | confirmation's p99, s | refused, thousands |
| --- | --- | --- | --- | --- |
| 40 Mbit/s, 1.5 million | `ff8393ea` | 21.8, which broke promise 3 | 24.0 | 124 |
| | with [the cures for thin links](../thin-links.md) | 13.8, 9.4, 13.7 | 27.4, 15.4, 21.6 | 122, 99, 114 |
| | and this change | **3.1, 7.0, 3.7** | 5.2, 8.2, 5.8 | 61, 100, 63 |
| no limit, 0.3 million | `ff8393ea` | 2.2 | 4.8 | 0.04 |
| | with the cures for thin links | 0.7 | 1.1 | 0 |
| | and this change | 0.6 | 0.9 | 0 |

So distance alone didn't show it. The limit of 40 Mbit/s stands in for whatever slowed the real blocks. Their copies alone need 18 to 36 of it (derived), so some refusals are to be expected.

## Not chosen

- A cap of 2,048 on every block after a skipped view, on top of a like rule. Its one run stalled for 3.8 s, which is no better, and with short turns it would cap most blocks.
- Doubling the timeouts after one lost turn when three peers are silent. It was not run: behind full blocks, the count of silent peers swung from 0 to 9.

## What that left

- The stall of 7.0 s was not traced. Nor was the first lost turn on the nine machines.
- The rule counts requests, so 2,048 large ones can still fill a block.
- While requests are overdue, each is forwarded to every sequencer, over the same link. Its share was not measured; see [N711](N711-a-burst-on-a-thin-quorum.md).
- On the nine machines a bare quorum still carries less than 5,000 withdrawals a second. Measure each link's traffic there.

## A leader that vanishes after voting

`lost-region` stalled for 3.1 s in one run of three. That is a view's timeout of 2.4 s and one change of leader, and the simulator then showed such stalls. No log of that run was kept, so the match is inferred.

A machine that loses its power leaves each peer with another part of what it had sent. The simulator's cuts had all fallen on one instant, which hid that. Voters gave up on a vanished leader only if it had not voted in their view, and with pipelined views it nearly always has.

| change | why |
| --- | --- |
| A voter gives the view up unless it has the block itself | The leader's vote is no use without the requests that its proposal names. |
| All give it up once the skips and the vanished leave no quorum | They waited 1.2 s more for votes that could not come. |
| Fetches avoid peers that have vanished | Each such question costs 0.55 s. |
| A vanished leader's turn is given up as it begins | It waited for the next echo, which comes every 250 ms. |

The longest stall in seconds, with messages that take 40 to 120 ms, when the leader and two others vanish:

| who misses 150 ms of messages | before, two seeds | after, six seeds |
| --- | --- | --- |
| One voter, of the leader's | 0.9 | 0.7 to 0.9 in four, and 1.5 and 1.6 |
| Two, of the stream that holds the requests | 2.7, 2.8 | 0.8 to 1.1 |
| Three, of the leader's, and the next two leaders are lost too | 2.3, 2.4 | 0.8 to 1.7 |
| One, of that stream | 1.0, 1.1 | 0.9 to 1.3 |
| Five, of the leader's | 0.9, 1.0 | 0.8 to 1.0 |

Drafts of the first two changes alone gave 1.0 to 1.1 s in the second row and 1.4 to 1.6 in the third, on three seeds. The other two were within the seeds' spread, so their gains are derived.

## A voter that asks the dead

Four of those 30 stalls were still over 1.5 s, so the test's limit was raised to 2 s, against the rules. It is back at 1.5.

A trace of every message showed why. A voter that the quorum needs lacks up to three blocks that the dead had helped to notarize, and can't skip the next view without them. It asks a random peer for each in turn, starting 0.2 s after the loss.
Echoes are missed only after 0.6 s, so one question in four went to the dead, and cost 0.55 s. Others went to a peer that lacked the block too.

**A node that has just fallen behind now asks only the four peers whose votes have come furthest**, and those level with them, but never the leader. The dead stopped voting first. Four include an honest one, and after a leader's timeout it asks everyone again.

| the longest stall, s, on 13 seeds | before | after |
| --- | --- | --- |
| One voter misses the leader's last messages | 0.62 to **1.54** | 0.64 to 0.88 |
| Three do, and the next two leaders are lost too | 1.15 to **1.59** | 0.83 to 1.29 |
| The other three cases | 0.74 to 1.21 | 0.75 to 1.07 |

| not chosen | why |
| --- | --- |
| End a fetch once its peer is known to have vanished | That is known only about when the fetch times out. |
| Ask two peers at once | The resolver would blame one for the other's false answer. |
| Every peer sends its last blocks to whoever didn't vote | Eight copies of up to five blocks, over the link of the voter that everyone waits for. |
| Miss echoes sooner than 400 ms | A leader that is starved of CPU would lose its turn more often. |

What remains is 0.6 to 0.8 s to miss the echoes, one hop for each dead leader, and three for the first block.
