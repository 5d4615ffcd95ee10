# N2201: Sequencers couldn't resume from a checkpoint whose log was lost

Component: sequencer and consensus
Status: fixed
Tests: `sequencers_go_on_from_a_checkpoint_alone`

An independent test of [TI4](TI4-reading-a-folder-erases-its-log.md) rebuilt a sequencer from such a folder, as the runbook says. With every owner's consent, Quay stayed halted. The test here failed in the same way.

**Cause.** The engine starts only from a whole block, and a checkpoint held only the header.

**Fix.** A checkpoint holds its block too. Giving the engine a header in a block's place was ruled out, since it would serve that to peers, who would take it for a liar.

**Cost.** One more block is written with each checkpoint. A state that came as a snapshot has no block until the next checkpoint, but its source does.
