# A review of the work on distance and size

An independent review of the nodes' changes since `4671558f`. Everything ran in the dev profile, on a shared and busy machine.
It found no lost data and no double vote, and fixed one bug, [N830](../bugs/N830-damaged-votes-forgotten.md). Its verdicts on [changed tests](../changed-tests.md#the-changes-for-distance-and-size) are apart.

## Run

| what | result |
| --- | --- |
| 120 power cuts of one journal of votes, each tearing its largest write, by prefix or byte by byte, and on into its second file | No saved vote was lost, and no tear was taken for damage. Now a test |
| A folder that turns out to lack votes | **It stayed an original, and consent was ignored:** N830. The test's first draft also failed after the fix, since it expected a new mark to bear a height, which none does |
| 12 sequencers under load. Six were killed, had their journals of votes damaged, and were started twice | After the fix they held back both times, and went on at one consent. The audit passed. One run, not kept as a test |
| 60 blocks of mixed sizes, with a copy of the checkpoint and log opened after each | The same head each time, through a whole round of refreshed layers. Now a test |
| A node offers a state that it alone holds, and gives one piece. A quorum certifies too small a size | The follower goes elsewhere. The size is refused. Both are now tests |
| `passage::`, on the folders and indexes that bb0feab3 stored | Passed. Its index is too short for its entries to be packed |
| After the fix: consensus's and the sequencer's tests, the simulated crashes, `old_disks::` and `the_promises_hold_through_every_fault` | Passed |
| `tls::member`, the replica's `sync::`, and `an_operator_that_pretends_to_lag_…` | Passed |

## Only reasoned

**Votes.** The engine signs, appends to one view's file, syncs that once, and then sends. So the sync that takes the mark of an unsaved vote is the one that holds the vote. That rests on commonware 2026.10's order:
a writer that synced twice for one append would have only its first half saved. `every_vote_is_on_the_disk_before_it_is_sent` guards it, with four sequencers, whose views fit in a page.

Damage within the journal's last six pages passes for a tear, and a deleted file of it isn't noticed. The rejoin rule then covers the node as it covers an old image.

**Is it hand-written?** The engine's rules are untouched, and commonware's journal does the framing, checksums and recovery. Ours are 270 lines that keep files in memory, put off the engine's syncs of certificates, and guess damage from a size.
That is no storage engine or consensus, but it breaks the contract of the engine's disk on purpose, so read it again at each upgrade of commonware. A checkpoint is one redb transaction. The members' channel is rustls with libsecp256k1's signatures.

**Snapshots.** A piece changes nothing until its hash matches, and the whole trie is hashed again at the end. Nothing is saved before that, so a crash half way costs only the download.

**Indexes.** Schema 5's entries are converted before the index opens, so none is packed unconverted. Packing adds and deletes in one transaction.

**The members' channel.** Both ends check the handshake's signature against the key shown. A caller takes only the key that Quay lists, and a server checks each call's seat against the proven key.
There is no resumption, redirect or TLS 1.2. A follower takes any server's key, so only what proves itself is safe from someone on that link. Any key that ever had a seat counts as a member's for a server's room.

**Pretending to lag.** One cheat can hold every deposit for the whole wait, then sign, and never be accused. That is 40 s with 30-second turns, and leaves a window of 48 plans far from full with 10-minute blocks.
It can also use the wait up and then fail. The next plan has no wait left, so an honest member that lacks that plan's block is suspended as it was before this work. It gains no signature by either.
