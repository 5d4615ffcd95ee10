# TT2: One look at a longer, foreign chain makes the wallet call its own node behind

Status: open
Tests: none

An independent test of [TP2](TP2-an-adopted-payment-has-no-floor.md)'s fix ran `status --keelchain` once against another, longer chain. The wallet's floor rose, and nothing lowers it. The right node was then called behind, and an undone payment could not be cancelled.
It showed 2 times of 2, and its control passed.

TP2's fix caused it. That fix stays, since the old bug could leave a paid id called unpaid for good. No fix has been tried.
