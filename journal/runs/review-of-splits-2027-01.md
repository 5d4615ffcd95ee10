# An independent review of wider splits and of spare lanes

It read `52d4f9a7` and `11ff8d0a`, and wrote one test. It found no way to lose a coin or to pay twice, and one way to make a withdrawal late: [N920](../bugs/N920-splits-that-merge.md). The rest is by reading.

| question | answer |
| --- | --- |
| Can a withdrawal leave a batch that a sealed Payout or Void could settle? | No. A source has no approved attempt, is not reclaimed, and is last in its lane. |
| Does an emptied batch leave its lane under the wrong roster? | No. `unmake_batch` restores it. |
| What if an offer lands just after its batch has shrunk? | Quay derives the Payout from the smaller batch. The offer's signatures are then stale, so sequencers can't send it, but its operator signs the approved one itself. |
| Can a split put a new withdrawal with one that is about to be reclaimed? | No. `last_peer` bounds what it takes from every source. |
| Can a cheat repeat a split without end? | **Yes: N920.** |
| Can uncounted empty batches underflow the backlog, or hide one that somebody waits behind? | No. Only a lane's sole unmined batch is left out, and only in as many lanes as are spare. |
