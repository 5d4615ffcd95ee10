# TN12: Members signed a deed whose moves no node would relay

Component: founding and recovery
Status: fixed
Tests: `recovery::refounding`

An independent test followed [TL1](TL1-advice-that-pays-twice.md)'s advice, and wrote 30 as the deed's `fee_rate`. That is 0.12 units a vbyte. All signed, and `move` waited for good.

**Cause.** The file counts by weight and the flag by vbytes. Neither the advice nor `show` said so, and only a high rate was refused.

**Fix.** Nobody edits the rate now: `ceremony top-up` takes it in the flag's units. `show` prints it, and a rate that can't be relayed is refused.

The first case was rerun on real processes, by the new guide, and passed.
