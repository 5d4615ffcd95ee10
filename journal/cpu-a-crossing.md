# Less CPU for a crossing

The aim was 10 ms of the cluster's CPU for each crossing at the peak. [The first profiles](bottlenecks.md) had ended at 22, with the
verdict that the rest was the price of the trust table. A third or more of it was not. **The aim is still missed at the peak.**

Unless it says otherwise, a figure here is from one run of `peak.toml` cut to 30 blocks and a drain of 8, with the 64 nodes on four
8-core EPYC virtual machines. Those were noisy: the old build took 18.5 ms in one run and 21.5 in another. [docs/reference/performance.md](../docs/reference/performance.md) has the comparison on one quiet machine.

## Half of the cost was not for crossings at all

Partway through, one build took 12.4 ms a crossing at load 1 and 8.3 at load 3. So one more crossing cost 6.2 ms, and as much again went on
things that happen whatever the load (derived). With no traffic at all the 64 nodes used 1.4 cores, most of it on being woken: for empty blocks,
heartbeats and questions to each other. A list of the hottest symbols shows none of that. It took call graphs (`perf record --call-graph dwarf`), and counting how often things happen.

## What was changed

| step | how we knew | what it costs |
| --- | --- | --- |
| **Fuller blocks.** After a block of 64 requests or more, the next leader gathers until 200 ms after it. | Quay made 33 blocks in 2 s. Each costs 12 nodes their votes and flushes, and 52 a copy of the top of every table. A gap of 150 ms made that 13. | The median confirmation at the peak rose from 91 to about 200 ms. The slowest 1% stayed near 400. A quiet Quay is as quick as before. |
| **Wallets and watchers ask sequencers first.** | They drew from all 52 nodes, so three requests in four went to an operator, which checked it alone, passed it on and checked the proof that came back. | Sequencers answer all reads while they keep up. A network with relays can list those first. |
| **Operators hash the trie every 5 to 10 s**, or when asked for a proof. | They act on their own tables and never on the root. This only pays once few readers ask them. | See below. |
| **The signing context is blinded every 8 nonces.** | The bindings did it after every nonce and every share: as many secret multiplications again. The C library asks for it every few, and a share has none. | Two `unsafe` calls, in a crate of their own (`musig`), with a test that they give the safe bindings' bytes. |
| **A deposit address's key is remembered** from its opening to its Sweep. | Each signer worked it out three times. Now twice. | About a megabyte a roster. |
| **An account's only run of nonces is held inline.** | A write copies up to 16 accounts, and each had a counted pointer. | 8 bytes an account, less an allocation. |
| **Bystanders look at the mempool every 150 ms**, not 25. | One batch that missed a block set all 40 operators polling. | Taking over a dead operator's batch can begin 125 ms later. |
| **A follower asks others for their heads only when its newest block is 300 ms old.** | That question was a quarter of an idle operator. | A source that holds blocks back is left up to 150 ms later. |
| **The consensus engine logs only warnings.** | At `info` it formats several spans for every vote. | Set `level = "info"` to have them back. |
| **Sequencers forward requests every 50 ms and check them every 30**, not 20 and 10. | By the rates, a message held 3 requests and a batch of signatures 17. | About 25 ms on a busy Quay's confirmation (derived). A lone request doesn't wait. |

The steps were timed in groups, so no one of them has a figure of its own:

| build | ms a crossing |
| --- | ---: |
| before | 18.5 |
| the first six steps with a gap of 150 ms, and slower forwarding | 13.9 |
| and AVX-512 and link-time optimisation, on one thread | 12.8 |
| the bystanders' pause and quieter logs, with forwarding as before, and others' new work on the sequencers | 12.6 |
| all steps, run just before the old build's 21.5 | 13.3 |

So the first six steps and the forwarding gave nearly all of the gain. The later ones did show where they were aimed (Keelchain's own CPU fell from over 30 s to 18 with the bystanders' pause), but their sum is within the noise.

### What an operator no longer checks

*It has since [dropped the trie](no-trie.md), and [shares the checking of signatures](attestations.md).*

It still executes every block, and checks every certificate, signature and outcome before it acts. But it compares the state's root with the header only
at random moments, and before it gives a proof or writes to its disk. A false root that stays false raises `quay_invalid_block` within 10 s. One that a captured
Quay uses for a block and then corrects may pass an operator unseen. It can't move that operator's coins, but it could deceive a light client without that alarm. Relays and sequencers check
every root, and so does an operator with `flush = "lazily"`.

The first design checked roots on a timer and left the log alone. Then a false root could reach the disk, and a log that ends in one can't be started from: a captured Quay could have
kept every operator from restarting. So the check and the flush became one act.

## What didn't work

- **One thread a node instead of two:** 13.7 ms against 13.9.
- **Thin link-time optimisation.** In a run that had it and AVX-512, the fall in ed25519's samples explained all of an operator's gain. It would slow every build, so it was left out.
- **Compiling libsecp256k1 for AVX2 and BMI2.** A secret multiplication took 16.0 µs against 15.5 without, and a tweak 22.9 against 20.7 (best of 30, on a busy Xeon).
- **Telling the allocator never to give memory back:** 12.4 ms against 12.8, with other threads too, and 40 MiB more an operator. Too near the noise.
- **Holding a crowded block's last pool open for stragglers.** From the time spent checking graphs we guessed 3.7 lots a block, and blamed addresses that are opened just after their payment is mined. We built
  the rule and only then counted: 61 plans in 30 blocks without it, and 58 with. It was taken out.
- **Building ed25519 without the workspace's overflow checks:** 17.1 µs a signature in a batch of 270, against 17.2. Its AVX-512 backend gave 14.4 (best of 150, on a busy Xeon).
  That is about 2% of the cluster where the processor has it (derived), and it is not the default: build with `RUSTFLAGS='--cfg curve25519_dalek_backend="avx512"'`. The last three rows above had it.
- **Slower forwarding broke the control test of the rejoin rule**, which stopped seeing the equivocation that it plants. The change was taken back. That test turned out to rest on a race, which the old code also lost on
  one of 8 other seeds. The change returned once the test held its view open.
- **We blamed load 3 for a stall of 1.8 s and a benched operator.** It came in the second when `perf` attached to that operator.

## Not built

- **Fewer signers for a Sweep.** All 40 operators sign every deposit's key path, though with the veto off its rescue path already yields to the seal and one operator. A key path of the sequencers and one
  operator would be no weaker, and would save about 6% (derived). But it changes every address, and a dead sequencer would then send deposits down the dear path.
- **Operators trusting the certificate for requests' signatures:** about 7% (derived). They would no longer notice a forged withdrawal.
- **Changing tables in place.** Copying and freeing shared nodes is still about a fifth of every node. Forks, readers and the operator's last checked state all hold old versions.
- **Gathering reads into batches in the client.** The benchmark's users share one client and real ones don't, so the gain would have been the benchmark's alone.

## The operators' curve work

The 40 operators were still three fifths of the cluster. In a healthy one, a third went on signing and 18% on checking requests' signatures.
No check was dropped or moved, and no signer: each step does the same sums fewer times, or on wider registers.

| step | how we knew | gain | what it costs |
| --- | --- | --- | --- |
| **Requests' signatures are checked eight at a time**, by `commonware-cryptography-curve25519`, where the processor has AVX-512 IFMA. | The profile of a healthy run. | 15.7 to 5.5 µs a signature in a batch of 350, and 18.3 to 6.9 in one of 50 (`cargo run --release -p replica --example signature_cost`, on a busy Xeon). | See below. **Other processors gain nothing.** |
| **Nonces travel as whole points.** [Since undone](patches-on-patches.md#nonces). | Each compressed point took a square root to read: 2 a signature at a signer, and 80 at the coordinator. | 2.4% of an operator. Reading and summing a graph's nonces takes the coordinator 3.8 ms, of which the roots had added 42 (derived from 4.3 µs each). | 128 bytes a nonce instead of 66: a coordinator takes in 2.7 MB for a full lot's plan instead of 1.4 (derived). That is 100 ms more at 100 Mbit/s. |
| **A deposit's key is tweaked once**, and a gate's too. | The address was derived with one version of libsecp256k1 and signed for with another, which wouldn't take the first one's result. Now the second derives both, and its result is kept. | 3.9% of an operator. | Up to 2.4 MB for each set of signers in use (derived). |
| **A crowded block's last pool waits one Quay block**, if addresses were opened beside that block's facts. | We listed each block's Sweeps. 18 blocks of 23 had a third, of 20 deposits or fewer, whose addresses were opened a moment too late. Each took a whole graph. | 60 to 64 lots in 30 blocks, from 75 to 84. 103.6 vbytes a crossing, from 104.2. | That pool's signing starts about 200 ms later, while signers have the first one to do. The p99 wait stayed at 7 blocks. A block with one pool never waits. |
| **A look at the mempool is one call.** It asks at once about the rivals that the last look found. And lots are sifted by value before their seeds are read. | A look was a call for the rate, one for spenders and one for each rival. | The driver fell from 8.4 to about 7% of an operator. | Nothing that we found. |

These are `peak.toml` cut to 30 blocks, on the same four 8-core EPYC virtual machines, which have AVX-512. They are in the order in which they ran, and all passed.

| build | ms a crossing | operators, s | sequencers, s |
| --- | ---: | ---: | ---: |
| before | 13.85 | 376 | 242 |
| whole nonces, and one tweak a deposit | 13.13 | 355 | 232 |
| and signatures eight at a time | 11.76 | 310 | 215 |
| before | 14.12 | 383 | 248 |
| and the stragglers and gates | 11.98 | 313 | 222 |
| before | 13.83 | 376 | 242 |
| and one call a look | **11.49** | 301 | 212 |

The last two new builds also have the changes for a Quay that is short of CPU, which landed meanwhile. So **the gain of a quarter fewer lots doesn't show by itself**: its row is no better than the new
build before it, and we didn't find whether noise or the other work hid it. By the sessions' cost it is about 3% of an operator (derived).

### Trusting a second library

It is [now opt-in](patches-on-patches.md#signatures-and-hexadecimal). Its authors call it alpha, and a signature that it wrongly accepted would be a theft. So it is never the only judge of a refusal, and the tests hold it to the old library's verdict on every
changed bit of a key or signature, on a scalar that isn't reduced, and on all 196 pairs of points of small order. Both follow ZIP 215, so nodes on different processors agree. Single checks, and the
audit, still use the old one. It frames a message with its namespace's length, so **what a request's signature covers gained one byte**, in every client.

Whole nonces lean on something that libsecp256k1 doesn't promise: that it keeps a nonce as a tag and two public keys. The library still checks that each point is on the curve, and `musig` checks
the layout before its first use, so a version that changed it would fail every test.

### Wrong guesses, and what is left

- **The first profile came from a run that had collapsed.** Few requests were getting through, so it put ed25519 at 6% and a client's retries at 3.6%. In a healthy run they were 18% and nothing.
- **Stragglers were ruled out too soon**, [above](#what-didnt-work), when a count found two plans a block. This time it was 2.8, perhaps because fuller Quay blocks had come in between.
- **libsecp256k1's build has nothing to give.** It already has its largest tables. With `-O2` or `-O3`, its assembly, AVX2 or no vectorising, a nonce took 30.2 to 31.5 µs and a session 28.3 to 28.9
  (best of 150, on a busy Xeon). Its SHA-256 could be swapped for the processor's, but is 1% of an operator.
- **A graph can't be smaller.** The Challenge needs both signatures: without the gate's anyone could kill an honest claim, and without the ticket's a cheat could spend its own ticket.
- **Not built: leaving each Take to its owner to verify.** It would save 1% of an operator (derived), and a benched claimant or a rescued Sweep would each need an exception.
- **Not built: carrying a block's last pool over to the next block.** That would make 1.25 lots a block instead of 2 (derived), and a fifth of the deposits would wait a block more.

Signing is now 27% of an operator: two secret multiplications and a public one for each of 750 signatures a block, and a check of each graph. Only fewer signers would cut that much.

## The sequencers, and being woken

The twelve sequencers were over a third of the cluster. A profile of three of them at the peak was flat: checking and pooling forwarded requests 13%, the HTTP server 16%, and
15% in the kernel's switching and waking of threads alone. Each was woken some hundreds of times a second, by a vote, a forwarded batch, a heartbeat or a read, and began cold each time.

| step | how we knew | what it costs |
| --- | --- | --- |
| **A busy Quay's requests go only to the leader and the next in line.** | Eleven sequencers each checked, admitted and pooled every request, in batches of a few dozen, though only one would put it in a block. That fell from 13% to 2%, and checking blocks rose by 3 (with the faster signatures above). | Voters check a block's signatures before they vote, not ahead of it. |
| **Busy blocks are 300 ms apart**, not 200. From 1,024 requests up they stay at 200, so the capacity is as it was. | A block's votes, flushes and wakings cost the same however little it holds. | At the peak the median confirmation rose from 182 to about 240 ms, and the slowest 1% from 324 to about 430. |
| **The engine has one thread and the API another**, in place of two that share all tasks. | With one shared thread the sequencers used 249 and 250 s, against 265 and 278 with two: idle workers were waking each other. | A sequencer that serves many readers may need `threads` raised. |
| **Heartbeats go half as often while every member answers.** One miss brings back the old rate. | Twelve sequencers asking 52 members twice a second is 1,248 signed calls a second (derived). | A sequencer notices a first miss up to 500 ms later. |
| **The hashing threads wake only for 4,096 rows.** | Fuller blocks crossed the old threshold, and the threads' spinning doubled to 1.4% of a sequencer. | A block just under it is hashed on one thread. |
| **A read's answer leaves in one piece, and fresh outcomes are proved in place.** | By reading the code: an empty last frame, and two changes of thread, for each call. | Nothing. Neither was timed by itself. |

**Censoring is outlasted as before.** Each sequencer keeps a cursor for each peer, and whoever becomes next in line is sent everything that still waits, a whole turn ahead. Everyone is told again as soon as a request has waited half a
second or the timeouts stretch: on slow links a turn can be over before a request arrives, and a backlog would land on each leader just as it is busiest. A quiet Quay tells everyone, as it did.

**A leader can't simply wait 300 ms**, because with short turns the others give up on it after 400. So the leader before it holds on to its spent turn for 100 ms, and the new one waits its usual 200. A turn then lasts
300 ms, and counts as wasted at 500. A gap of 400 would have left too little between the two.

The runs below were in this order on the same four 8-core machines, with 30 blocks. Rows marked * had `perf` on three sequencers for part of the run. All builds have the operators' curve work.

| build | ms a crossing | operators, s | sequencers, s | confirmation: median, p99 |
| --- | ---: | ---: | ---: | ---: |
| forwarding and heartbeats, on one shared thread * | 12.35 | 339 | 212 | 195, 331 |
| the same on two | 12.26 | 329 | 218 | 188, 322 |
| and a thread each * | 12.20 | 332 | 212 | 192, 342 |
| and 300 ms * | 12.15 | 336 | 206 | 263, 479 |
| before | 12.58 | 328 | 233 | 182, 324 |
| those four steps | 11.60 | 324 | 193 | 232, 416 |
| those four steps, at load 2.5 | 8.42 | 626 | 318 | 322, 589 |
| before, at load 2.5 (it missed two limits) | 8.72 | 637 | 341 | 423, 1,113 |
| all steps, and the work on the state that landed meanwhile | **11.30** | 305 | 198 | 247, 447 |

So the sequencers lost about a sixth, and the cluster about 7%. Two runs of one build differed by 5%, which is more than any one step gave. **The last two steps don't show at all.**

With the first four steps `bad-week`, `handoff-reorgs`, `every-cheat` and `busy-and-broken` passed on seed 1, each on one 8-core machine. With all of them so did `leader-and-three-die` at load 0.4, with waits of 7 and 2 blocks.
The whole 30-block peak on one such machine, which is too small for it, broke no promise but missed the limit on confirmations, at 1,129 ms. An earlier try there overlapped another cluster, ran out of memory and failed.

### Wrong guesses about sequencers, and what is left

- **That fewer blocks would spare the operators too.** We expected 5% of them. It was 1%, within the noise: what they do is nearly all for each request.
- **That the HTTP server had layers to shed.** The router and the gate are about 3% of a sequencer. The rest of its 20% is HTTP/2, two system calls and the proof.
- **Not built: one view to a short turn.** A busy leader's second view is always skipped, which is a third round of votes and another file of them for each block. But that happens only with turns of about 100 ms, and a real one is 30 s.
- **Not built: napping between polls** to take several calls at each waking. Every read and every round of signing would wait for it, and part of the gain would come from the benchmark's users sharing connections.
- **Not built: no echoes while blocks come quickly.** They are about a quarter of the messages between sequencers (derived), but a slow link would be noticed later.

What is left of a sequencer: executing, hashing and freeing state 36%, HTTP 22%, the engine with its links and files 21%, and the runtime's sleeping and waking 14%.

## The state, the trie and the build

Every node executes every block, so we looked for a large saving there. **There wasn't one**: the cost is spread over many things of 1 to 3% each. The first three steps below save memory, and too little CPU to show in a whole run. A slower build saves about 7%.

| step | how we knew | what it costs |
| --- | --- | --- |
| **The trie is hashed a level at a time**, so that a library can do 16 nodes side by side. Keys and values are hashed the same way. Roots and proofs are unchanged. | Fetching nodes ahead made no difference, so the time was in SHA-256 waiting on its own steps. With cold caches and 600,000 rows, 20,000 scattered changes now take 28 ms, not 42. For a sequencer's 500 changes, one machine showed 15% less and another no gain. | A second pass over what changed. Without AVX-512 it can gain nothing and may lose a little; we didn't time that. |
| **A block's writes share one buffer.** | Each took up to four allocations, and was read once. | Nothing. |
| **An account takes 24 bytes, not 32, and is loaded into nodes that are 15/16 full**, not 3/4. | A node of 16 accounts was 1,056 bytes, which the allocator rounds up to 1,280. | A new account splits its node sooner, and one with gaps in its nonces has a second pointer. |
| **`--profile production`** optimises the whole program as one unit. | Thin link-time optimisation had shown nothing, but the fat kind had never been timed with the rest held still. | A build of 9 to 12 minutes in place of 3, so `--release` and the tests go without. |

These are `peak.toml` cut to 30 blocks, on one set of four 8-core EPYC virtual machines, one figure a run. All passed. "Before" in the first rows has the operators' curve work.

| build | ms a crossing | largest sequencer, MiB | largest operator, MiB |
| --- | --- | --- | --- |
| before | 12.19, 12.05 | 483, 477 | 403, 395 |
| the first three steps | 11.64, 12.53 | 502, 482 | 410, 413 |
| and the production profile | 11.22 | 487 | 409 |
| 4,000,000 wallets, before | 13.08 | 1,275 | 1,184 |
| 4,000,000 wallets, the first three steps | 12.80 | 1,134 | 1,054 |
| an earlier build | 13.77, 14.22 | 477, 472 | 398, 405 |
| the same with the production profile | 12.99 | 459 | 413 |

Two runs of one build differ by 8%, and Keelchain, which does the same work in each, took 26 s in the quick one and 32 in the slow. So **the first three steps have no measured gain in CPU here**; by the profiles it is 2 to 3% (derived).
The production profile beat every run of the same code, in both comparisons, by 4 to 10%.
With 400,000 wallets the smaller accounts should save 16 MiB (derived). It doesn't show: operators were about 12 MiB larger, and we didn't find why. **With 4,000,000 a node is still over 1 GiB.**

### Tried, and left out

- **Keeping freed memory longer.** The kernel spent 3 to 4% of an operator zeroing pages, and we guessed that they were being given back and fetched again. A delay of 10 s gave 13.40 ms and no purging 13.71, against 13.39. So it is probably the state growing.
- **Staggering the followers** by up to 40 ms, so that they don't all run at once: 13.64 against 13.77. It wasn't tried with all 52 on one machine.
- **Other shapes for the accounts.** With cold caches, a block of 230 transfers took 0.92 ms in the table as it was. Writing each account once a block gave 0.82, and a small table of recent accounts in front of the large one 0.77. That is about 1% of an operator (derived).
  `imbl`'s lighter pointers gave 1.12, and its small nodes 1.18. One run each.
- **Fetching the trie's nodes ahead** didn't speed up a change. It made freeing an old version a third quicker, which is under 1% of a sequencer (derived).
- **Buckets of 4 leaves** took a fifth off a large change, for 26 more bytes a row (derived). Buckets of 16 were 30 to 40% slower.
- **Answering reads from an older, hashed state**, and a quicker index of outcomes. The profile that suggested both came from a collapsed run. In a healthy one nobody reads from operators, and the index is 0.2% of a sequencer.

## Where it ended

On one machine the peak takes [11.4 to 11.9 ms a crossing](runs/performance.md#the-three-benchmarks) with AVX-512, and 13.7 without. We expected the production profile to bring that to 10, from a run that took
10.75 beside compilers. But on the idle machine the ordinary build took 11.9, and the production one only 2 to 4% less. Why the busy machine's figure was lower is not known.

## Every cost against its floor

In January 2027 the aim was half of what `bb0feab3` takes with the shipped flush setting. **It is missed: [19.8 ms became 16.7](runs/speed-2027-01.md#the-peak-old-and-new-in-turn).**

The table is from two profiles of all 64 nodes, each of 30 steady seconds of the peak (`perf record -e cpu-clock -F 199 -g`), on a 32-core EPYC with AVX-512. "Before" is `49b3e7b2`, and "after" is within a few commits of `7c096329`, beside a build.
Each sample counts once, by the names in its stack. The figures leave out the start and the drain, so they are below a report's.

**The machine's speed differed between the two.** Their reports say 17.6 and 10.8 ms, which looks like a gain of 39%. But signing, whose work hardly changed, fell from 2.94 ms to 1.85.
So "before" is scaled by 0.63, which makes signing equal. That leaves a gain of 16%, as the timed runs found.

| ms a crossing | before, scaled | after | floor (derived) | what the floor counts, in a block of 1,500 crossings |
| --- | ---: | ---: | ---: | --- |
| Signing, graphs and addresses' keys | 2.50 | 2.29 | 2.30 | 744 MuSig2 signatures at 84 µs for each of 40 signers, and their coordinator, checks and tweaks |
| ed25519 on requests | 0.31 | 0.33 | 0.47 | 3,500 requests, at 15.6 µs in each of 13 nodes |
| The trie | 1.76 | 1.60 | 0.56 | Only the hashing of about 15,000 rows, in 52 nodes. It is 0.13 if only sequencers hash. |
| Execution, and copying and freeing tables | 1.27 | 1.01 | 0.38 | The same rows written in place, in 52 nodes |
| Consensus, certificates, disk and being woken | 1.19 | 0.95 | 0.11 | The votes and flushes of 7 Quay blocks |
| HTTP and reads | 0.65 | 0.42 | 0.07 | 5,000 reads at 20 µs |
| Following Keelchain | 0.29 | 0.20 | 0.07 | |
| Operators' and watchers' decisions | 0.21 | 0.13 | about 0 | |
| Pools, history and the rest | 0.45 | 0.37 | about 0 | |
| **All** | **8.6** | **7.3** | **4.0** | |

The floors come from primitives that were timed on a busy machine, and varied by a quarter. That is why two rows are below theirs.

**Half would be 4.3 ms, which is within a tenth of the floor.** The first two rows are at their floor, and take 2.6 of the 4.3. So all the rest had to fall from 5.8 ms to 1.7, against a floor of 1.2. It fell to 4.7.
The trie and execution are 2.6 of that, and over three quarters of both is in the 40 operators, each of which executes every block and checks every root.
The trie is the disappointment: [arenas](state-in-arenas.md) gained a quarter by themselves, and only a tenth here.

Fewer signers, or operators that check less, would lower the floor itself. Both lean on [K46](bugs/K46-nine-and-an-operator.md), and neither was built.

### After the trie's nodes were reused

[That change](reusing-trie-nodes.md) left a crossing at 15.0 ms. We have no healthy profile of all 64 nodes with it, so this table is for one node, and can't be set beside the one above.
It is from 20 steady seconds of the peak with 4 sequencers and 4 operators (`perf record -e cpu-clock -F 499 -g`), on a crowded Xeon with AVX-512. The floors are those above, worked out for so few members.

| µs a crossing, in one node | operator | its floor (derived) | sequencer | its floor (derived) |
| --- | ---: | ---: | ---: | ---: |
| Signing, graphs and addresses' keys | 72 | 34 | 65 | not worked out |
| Checking that withdrawals' keys are on the curve | 5 | not counted | 6 | not counted |
| ed25519 | 8 | 9 | 28 | 36 |
| The trie | 26 | 11 | 35 | 11 |
| Execution, and copying and freeing tables | 29 | 7 | 32 | 7 |
| Consensus, certificates, disk and being woken | 6 | about 0 | 29 | 9 at most |
| HTTP and reads | 6 | about 0 | 30 | 17 |
| Following Keelchain | 5 | 1 | 7 | 1 |
| Decisions | 8 | about 0 | 0 | 0 |
| Pools, history, and samples whose callers were lost | 24 | about 0 | 49 | about 0 |
| **All** | **190** | **62** | **282** | |

On that machine a signer's nonce and session took 147 µs, where the floors assume 84. Scaled by that, an operator's signing is 1.2 times its floor, its trie 1.4 and its execution 2.4.
Execution has no large part left: in a replay, looking up the B-trees is 4% of a replica, copying their shared nodes 4%, and freeing them 2%.

### The C compiler's flags

Signing is nearly all libsecp256k1, so we timed its three main steps in a small C program, built six ways with GCC 12. Each figure is the mean CPU time of 15 rounds taken in turn, on a busy EPYC.

| µs | a nonce | a session | a Schnorr check |
| --- | ---: | ---: | ---: |
| `-O3`, as cargo builds it | 31.7 | 31.5 | 32.7 |
| `-O2` | 32.1 | 30.1 | 31.7 |
| `-O2` with the library's assembly | 30.6 | 30.9 | 31.8 |
| `-O3 -fno-tree-slp-vectorize` | 29.0 | 30.3 | 30.0 |
| `-O3 -march=x86-64-v3` | 30.0 | 29.4 | 31.5 |
| `-O2 -march=x86-64-v3` | 27.8 | 26.5 | 29.5 |

The best would save about 3% of a crossing (derived), and wouldn't start on older processors, so the build is unchanged. The bindings already choose the largest tables.
