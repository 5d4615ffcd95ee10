# TD2: A copy of a sequencer's folder gave an old state as its last

Component: operating and upgrading
Status: fixed
Tests: `a_stopped_nodes_folder_gives_the_state_for_a_refounding`

## How it showed

An independent test of [OT1's fix](OT1-no-last-state-after-a-restart.md) ran `ferry ceremony state --config` on a copy of a killed sequencer's folder. It saved a state that was 80 blocks old, and said nothing. No release had this.

## Cause

A sequencer's replica flushes lazily, so we had compared it with the height in the mark of an original folder. A copy has no such mark, and we took "unknown" for "nothing later".

## Fix

A sequencer's folder with no mark is refused. So reading a copy costs starting it, which needs its key. Executing the engine's blocks offline would spare that, and is not built.
