# R10: A Keelchain node's answer was read without a bound

Component: node runtime
Status: fixed
Tests: `a_patient_call_gives_up_a_flood_and_a_trickle`

An independent review found it by reading, and a test on real processes showed it: one endless answer to `getblock` took an operator past 1,500 MiB, and it never turned to its spare node.

Nothing bounded an answer's size, and a patient call was given up only after a silence. Now an answer may take 32 MiB, or 512 MiB if it is a list that strangers can lengthen, such as a scan's.
A patient call must also average a kilobyte a second, after its timeout's grace. Either failure moves the client to its spare.

It costs a scan of more than about 1.5 million coins, which now fails. A hostile node can still hold a patient call for hours, at just over that rate, though the client leaves one that falls behind its spare.
We read the other clients too. Only the wallet service's, which is ST2, lacked a bound on a server that isn't its owner's.

The tests were not run without the fix, and the case that showed it has not been rerun.

The first case was later rerun on a release build of da0c9fd5, and passed.
