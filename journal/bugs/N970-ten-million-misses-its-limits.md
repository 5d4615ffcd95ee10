# N970: With ten million wallets, a sequencer that lost its disk can take 1.8 GiB, not 1.5, and a restart 5.1 s, not 5

Component: storage and syncing
Status: open
Tests: none

## How it shows

`ten-million` failed three limits on a shared machine: that sequencer took 1,858 MiB, and restarts took 6.5 s and, for an operator, 5.2. Nothing was refused, and no promise broke.
The scenario is too large for CI. [The journal](../ten-million-wallets.md#second-copies-and-the-replay) has the runs.

## Cause

This is read from samples of its memory and from the code, and was not profiled. Its peers still had block 1, so it built a trie of the genesis and executed old blocks while it fetched the snapshot.
It then held two tries, and both versions of each changed account. An operator gets no old blocks in that case, and took 1,312 MiB.

Of the sequencer's restart, 1.3 s went on the blocks that it had missed. On an idle machine it took 4.0, 4.0 and 5.1 s.

## What to try

Execute no blocks while a snapshot is being fetched, but go on with them if no peer gives one. Hash the genesis as it is read, in place of holding its 391 MiB.

## Where it stands

Neither of those fixes was reached.
