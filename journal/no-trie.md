# Operators with no trie

*This setting has since been [deleted](one-mechanism.md#one-way-to-check-a-root).*

**A follower with `flush = "rarely"` keeps no Merkle trie until somebody asks it for a proof.** Operators and lenders act on their own tables, and never on the root.

## The problem

Operators already hashed only every 5 to 10 seconds. But they still encoded and hashed every written row, and kept about 100 bytes for each row of the state.
At 2.5 times the peak that was 15% of an operator (measured with `perf`), and in that run no reader asked one for a proof, though the sequencers were overloaded.

| option | why, or why not |
| --- | --- |
| Never give proofs | With the sequencers down, a watcher that lacks a graph has only operators to ask. |
| Hash less often | The encoding and the memory stay. |
| Check the root at each checkpoint | Keeps the disk free of false roots, but costs about two fifths of what it saves (derived). |
| **Build the trie from the state when it is asked for** | Below. |

## What it does

Each block's trie starts as a pointer to its state. The first proof builds it from all the rows, while blocks go on. The follower then keeps it up as it did before, until 1,024 blocks pass with no proof.
So a stranger who asks for proofs brings back the old cost, and no timing of calls can make it much more (reasoned).

The root is checked before every proof, at a restart, and at random moments, 1 to 3 ms apart for each account and between 10 seconds and an hour. At first that was 20 to 60 minutes at any size, which a fault test of a small bridge rightly failed. A snapshot from a peer is checked as before. Every block's outcomes are still compared with its header.

## What it costs

- **A false root raises `quay_invalid_block` in up to an hour, not 10 seconds.** It can't move an operator's coins, and no row of the trust table rests on that alarm. But the same check finds a faulty machine or version whose state has drifted,
  and an operator could now front on such a state for longer. `flush = "lazily"` checks every root, and `ferry ceremony` still writes that, since at the real pace the CPU doesn't matter.
- **A false root can reach the disk.** A captured Quay must not be able to keep an operator from starting, so with whole files the replica starts anyway, and stops following at its next check. Rows on disk have checksums of their own. That folder won't open under another `flush`.
- **The first proof waits for the whole state to be hashed**, which takes seconds with millions of wallets. A reader may time out and ask again.
- **Memory must still have room for the trie**, for each check of the root and for a restart. A benchmark with millions of wallets ends before the first, so it shows the lower figure.

At five times the peak, with 4,000,000 wallets, the trie fell to 0.2% of an operator (measured). [docs/reference/performance.md](runs/performance.md#five-times-the-peak-on-one-machine) has the whole runs.

## What is left

These shares are from one overloaded run of `five-times-peak` with both changes, on 32 EPYC cores without AVX-512 (measured with `perf`).

| share of | operator | sequencer |
| --- | ---: | ---: |
| Keelchain's curve | 58% | 9% |
| Tables, allocation, copying and page faults | 24% | 31% |
| The trie | 0.2% | 18% |
| ed25519 | 0.2% | 12% |
| The rest of the kernel | 4% | 11% |

- **Not built: fewer signers on a Sweep's inputs.** They are about 6 of the 32 cores at five times the peak, and a key path of 9 sequencers and one operator would save some 4.5 (both derived). With the veto off that is no weaker than the rescue path.
  But it changes every address, signpost and client, and one absent sequencer would send deposits down the rescue path, whose FROST seal is far dearer. Five times would still need over 30 cores (derived), with none to spare for its limits on waits.
- **More tweaks are remembered**, since five times the peak overflowed the cache between an address's opening and its Sweep (reasoned). It takes up to 7.5 MB for a set of signers, and was not timed by itself.
- **Running operators at a lower priority** halved Quay's median confirmation in one run, from 1,648 to 899 ms, and carried no more: signing fell behind instead. With that and no purging of memory, four times the peak kept up, but refused 13,362 requests and missed three limits on waits. Neither was kept.
- **Wrong guess: that zeroing pages, 3 to 5% of a node, came from the allocator's purging.** A delay of 30 s left it unchanged.
