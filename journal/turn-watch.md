# The turn watch: ending a censor's turn, and no honest one

## The problem

A turn lasts 30 s, so voters must end one whose leader leaves requests out. The rule must hold three censors in a row to 5 s, and end no honest turn.

The first rule of [request streams](request-streams.md) had a voter complain once any queue's wait had grown by a second, a round trip and twice its own slowest execution. It failed the second aim in two ways:

- It held against the leader the time that the slowest voter took ([RS1](bugs/RS1-honest-leaders-lose-turns.md)).
- It held against the leader requests that the leader had never been sent ([JR2](bugs/JR2-short-honest-turns.md)).

Both have one cause: a voter complained of what it didn't know to be the leader's doing.

## The rule

**A sequencer complains only of its own stream**, which it has sent to the leader itself. Within a turn, no queue's wait there may grow by more than the patience. A leader that moves the queue by 128 KiB in that time may let it grow three times as much, since a burst can be more than any leader takes.
The rule looks at what a leader leaves out and never at what a block holds, so padding excuses nothing, and a backlog that a leader inherits isn't held against it. A turn's first view is left to the timeouts, so complaints can't halt Quay.

**It copies to its own stream what waits in a peer's** for half of the patience, as PBFT's backups forward a request to the primary. A request that a cheat hid then lands, and one that is censored makes every sequencer complain.

| when | what is copied | why no more |
| --- | --- | --- |
| The queue moves at its pace | Nothing | |
| No new block has come, or Quay is shedding load | The oldest request of each queue | All sequencers copy the same requests, just when the links and the CPU are short. |
| Blocks come, and leave requests out | 16 KiB a second of each stream | A slow honest leader looks the same. |
| And the stream's owner has complained | 512 KiB a second | At most three have, or the turn would be over. |

**A wait counts from when a quorum holds the request.** A leader may name little more than that. So a voter that is slow to check signatures, or pauses, costs the leader nothing, and while nine are honest and up, cheats can't delay the count.

**The patience is a second, a round trip, and three executions at the quorum's pace.** Each report says how long its sender's slowest block of the turn took, or has taken so far. The ninth shortest counts, and a silent peer's is the longest.
On a bare quorum that is the slowest voter's, and three cheats can't raise it above an honest sequencer's. Three executions are the votes on the block that a request just missed, the making of the next, and its execution by the one that would complain.

A voter joins any four complaints, and gives the turn up at seven, as in Bracha's broadcast. So none gives up alone, and a censor that sits on its blocks gains nothing by it.
Once a stream has been late under more than three leaders in a round, each further leader gets longer.

## Measurements

In the seeded simulator, with twelve sequencers, turns of 30 s and clients that never send twice. Each figure is the longest wait of a transfer, in seconds.

| the second, third and fourth leaders | first rule | this rule |
| --- | ---: | ---: |
| Make empty blocks | 3.4 | 3.8 |
| Take a trickle, and pad their blocks | 3.3 | 3.9 |
| Sit on each block for 1.15 s | 3.6 | 3.9 |
| Say that a block takes them a second to execute | 3.3 | 3.6 |
| Censor what only one sequencer was given | 3.3 | 4.0 |
| The same, and sit on each block | 3.6 | 4.3 |
| Take a third of one sequencer's 1,400 a second | 3.3 | 4.0 |
| Make empty blocks, over round trips of 80 to 240 ms | 5.3 | 5.4 |

So copying costs 0.3 to 0.7 s, since most sequencers have no request of their own when the first censor begins. Our first draft took 0.3 s more, because an idle peer reported a request up to a second late. A peer now reports within 250 ms, and the wait is dated back by as much.

| honest turns that are lost | first rule | without the quorum's pace | without the count from a quorum's reports | this rule |
| --- | ---: | ---: | ---: | ---: |
| Three cheats hide their streams from the leader | At least 1 | Not run | Not run | 0 |
| A bare quorum far apart, whose blocks take 0.5 s, and 1.5 s at one voter | 1 in 15 s | 0 | 0 | 0 |
| The same, with 0.1 s and 1 s | 0 | 0 | 0 | 0 |

So the simulator shows RS1 only faintly, and can't say what either of those two parts gains alone. Its signature checks take no time, and it offers 100 transfers a second. We had guessed that the last row would fail under the first rule, and dropped its test when it didn't.
[On nine real machines](runs/several-machines.md#with-the-turn-watch), the first rule ended five or six turns in a row, and under this one no sequencer complained.

## Options that lost

All were argued through, and none was built.

| option | why not |
| --- | --- |
| Stop the clock from a voter's vote until the block is notarized | A censor sends its block to six honest voters and withholds three votes. The other three are too few to end the turn, and each view then buys it 2.3 s. |
| Judge a request only when a block leaves it out | A censor that sits on each block gets 2.2 s, and three get 6.5. |
| A larger multiple of the voter's own execution | The voter that a bare quorum waits for can be any number of times slower. |
| Report the time from a proposal to its vote, in place of execution | A leader lengthens that at one honest voter, with facts or a parent that the voter lacks. |
| Infer the cheats from who has been late under whom | They are a vertex cover of those pairs, but can still cut six turns before they are the only one. Any late pair of honest sequencers then shields a censor. |
| The voter names an overdue request, and a leader that lacks it asks | A cheat shows the leader each request just before it is asked about. |
| Copy everything that is overdue | That is the forwarding that streams replaced, with nine copies in place of one. |

## What is left

- A leader that takes about 900 of a stream's requests a second, while more come, can add 3 s to their wait.
- A leader that starves three doors or fewer, and takes the copies, keeps its turn. Their requests then wait about 1.5 s, up to 3,600 a second for each door.
- While blocks take eight of a member's duties a second, a leader can leave out any other of that member's. Before, it could hold all of them to that pace. If leaders took a member's duties by nonce, a voter could tell.
- One heavy block buys its leader three times its execution, where it bought twice.
- A leader can stall its turn's first view for 2.4 s, with a block that only six honest voters get. That is a stall, which no complaint ends.
- An honest leader can still lose its turn as an overload begins, if four sequencers' queues each move by under 900 requests a second.
