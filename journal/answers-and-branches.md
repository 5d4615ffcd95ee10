# A "no" from Keelchain is about one branch

## The problem

An operator checks Quay's facts against its view, and asks its node about anything older. It kept those answers with no record of what the node had seen.
"Unspent" from a node that was behind ([BC6](bugs/BC6-spare-node-that-is-behind.md), [LD3](bugs/LD3-answer-outlives-its-tip.md)) or split off ([BC9](bugs/BC9-mended-split.md)) then met a view that had caught up, and made a breach that is saved for good.

## Options

| option | why, or why not |
| --- | --- |
| Ask again before saving a breach | The second answer may come from a spare that is behind too |
| Ask for the tip, and then the question | The client may move to another node between the two |
| Drop a fact's answers once it is settled | It cures only LD3 |
| **Ask as of the view's tip** | Chosen |

`Client::branch_of(block)` sends a question in one batch between two `getblockhash` calls, so one node answers all three. The checker keeps that block with the answer, and uses the answer only while the view holds the block.
That one test covers both faults: a view on another branch doesn't hold it, and neither does one that has moved on and left blocks between them. Spends above the block are left to the view.

A breach that rests on what the view shows or lacks also needs the view to hold a block that Quay names ([LD2](bugs/LD2-take-on-a-split-node.md)). Until then the checked state stands still, so a captured Quay gains nothing by naming a block that was never mined.

A client fails over only to a node within 2 blocks of the last height of the one that it leaves. That bar lapses after a minute, since a dead node's height may have been false or of a losing branch. No fact rests on it.

## What it cost

Two more calls in each request about old facts, which are asked only after an absence or a deep reorg. A client whose only live node is far behind has no answers for a minute.

## Other callers, by reading

| caller | verdict |
| --- | --- |
| An operator's search for old Escapes, once at each start | The same bug: a lagging node's "no such output" would have left an Escape without its Veto. It asks as of the view's tip now. No test plays that |
| An ejection whose Release only a split node mined | The same as LD2, and guarded alike. No test plays that |
| Signers' checks of funding and of ejections | A "no" is a refusal, and is asked again |
| The vetoer | A "no" means a Veto, which is the safe side |
| A saved Release is forgotten once its node has buried it | Not changed. After a split of six blocks it must be sealed again, which needs Quay |
| A watcher drops a graph that Quay has dropped, if its node has buried the spend or lacks the Sweep | Not changed. It takes a captured Quay as well as a faulty node |
