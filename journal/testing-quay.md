# Testing Quay as real processes

The seeded simulator replays any failure, but it has no sockets, no SIGKILL and no client. The tests in
`bin/ferry/tests/quay/` run `ferry` itself, and judge it only by what can be seen from outside.

## The record

Twelve sequencers (four, in two tests of the audit and the client alone) take 500 transfers a second from 10,000 wallets, with turns of 300 ms. Half of the transfers are followed
by a read, and one in twenty is sent again after it has landed. A second client streams blocks all along. Afterwards the
record must show that:

- the blocks are one chain, and every header that a client was shown is on it;
- every request got an outcome, and is in the chain once, at the height and with the outcome that its client was told;
- no request landed at or below a block that was confirmed before it was sent;
- the chain holds nothing that no honest client sent;
- every read is right for its height, and no older than the reader's own write;
- every node, asked alone, ends on that chain with the balances that it implies;
- no node crashed, and none holds evidence against an honest key.

Balances are worked out with a few lines of arithmetic, not by the ledger, which would agree with its own bugs. The last
transfer is sent after all faults, so a chain that leads to it can't have lost a block.

## Making sure that a pass means something

All 18 tests passed on their first run, which was a reason to distrust them.

| doubt | answer |
| --- | --- |
| Can the audit fail? | One test writes nine different breaches into a true record, and each must be named. |
| Do the faults happen? | `harness/tests/faults.rs` checks cuts, delays and disks on their own. |
| Does a node that returns really vote? | Three others are killed next, so that every block needs it. |
| Was a snapshot used, or only blocks? | The test with little history requires one in a node's log. |
| Is a halt a halt? | A transfer sent after the fault must go unanswered for 5 s, and land once it is mended. Watching the height would depend on how far the observer lags. |
| Do the liars matter? | With the client's check of heights patched out, or with one rejection believed, their tests fail. |
| Do the twins equivocate? | In the run that we looked at, honest nodes held evidence against all three keys. It isn't asserted: it needs one node to hear both copies in one view. |
| Was the flood the worst one? | No. A nineteenth test found [a hole in the API's bound on memory](quay-client.md#the-servers-memory-and-a-wrong-guess). |

## Choices in the harness

- **A cut holds bytes back and closes nothing.** Closing would tell both ends at once, which a real partition never does. We
  used proxies and not packet filters, which need root. Clients bypass them, so they keep reaching the nodes that are cut off.
- **Twins need links that close.** Our first plan gave each copy half of the network from the start. But a sequencer waits
  for 8 peers before it votes, so the copy on the smaller side would have sat silent, and the test would have passed with no
  twins in it. Now the originals start with everyone, are severed from six nodes, and the twins start with those six. The
  middle three then change sides twice.
- **An old disk is copied while its node is stopped.** A copy of a running node's folder mixes moments, and is a damaged
  disk, not an old one.
- **Each cluster owns a loopback address**, with ports below the ephemeral range. A port that is merely free when drawn can be
  taken by any outgoing connection while its node is down.
- **Children die with their parent**, through the kernel's parent-death signal. That fires when the starting *thread* ends, so
  one long-lived thread starts them all.

## Not covered here

SIGKILL leaves the kernel's cache intact, so these tests can't show a missing flush; the replica's own tests cut the power for that. Evidence is
gathered only where one node hears both votes, so it is a weaker check of "never votes twice" than one that sees every message.
Leaders that censor or equivocate on purpose are tested in the simulator, not here. A failure can't be replayed exactly, since
only the traffic is seeded, so a failed test keeps its nodes' logs and disks.
