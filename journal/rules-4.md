# The passage to rules 4

## The problem

[The first change of rules](changing-the-rules.md) fetched the final state from halted nodes, and promised that the next halt would be by the vote. But b1c5baa3's nodes refuse every download after that vote ([OT3](bugs/OT3-no-way-on-after-a-voted-halt.md)), and they are released.

## The choice

They also write their state to the checkpoint as they halt. So `ferryd upgrade` reads it from the stopped node's own folder, checks it against its certificate, and goes on as before. A checkpoint counts as final only if its own `upgrades` row names rules 4, since a node that merely heard of the halt from a peer saves its older state too.

Rules 4 keep every encoding of rules 3, and add only tables and variants. So a request that was signed before the halt is still good, and the old log is carried over with its requests. A state of rules 2 passes through both mappings in one run.

| how to tell an old folder | against |
| --- | --- |
| A new version in the files' names | No format changed, and every owner's backup script and our runbook name those files. |
| No conversion: just start the new release after the vote | It works only while no row changes, and a node that missed the last block would execute old blocks by new rules. |
| **The rules that the log notes, or else the checkpoint's** | A running node's log can't be read, so the state can't be fetched before the node stops. After the vote it needn't be. |

Old and new files now share their names, so "the old log is still in place" no longer shows a conversion that was cut short. The folder `converting` does, and no replica opens beside it.

After the vote, the final state names rules 4 already, so nothing certified tells it from a state that this release made. We thought of going by the votes in `signals`, but a vote that is taken back leaves the same row. Instead, converting a state of rules 4 must change nothing. A later change to a row's encoding will need a row that marks the difference.

## Cost

A halt, and one copy of the log and checkpoint on the disk and in memory while the command runs.

## Wrong guesses

- To store payments that never land, we halted Quay, sent them, and restarted the sequencers to empty their pools. They landed all the same, and the first archive was committed before anyone had looked. The script now waits, restarts every node that can hold a request, and asserts what it claims.
- To store a payout that landed unheard, we paused all the sequencers. Its request never landed. Pausing just one, so that there was no quorum, worked.
