# MU1: A command that is killed after it has printed its result pays again when repeated

Component: wallet
Status: open
Tests: none

## How it shows

[An independent test](../runs/upgrade-to-rules-5.md) gave `send`, `withdraw` and `pay` with no `--id` 0.15 s, killed them, and repeated any that had not returned. Seven payments were made more than once, in three runs. Release 0.3.0 does the same.

The last run kept what each killed command had printed. The three that had printed their result were paid twice, and the 16 that had not were paid once. The earlier runs threw that output away, so their cause is inferred. Some of these commands may have ended before the signal came.

On a devnet, 35 sends that were killed before they printed were each paid once. Of 91 that died of the signal after printing, 86 were paid twice. Most of those were killed on purpose as their output arrived, so this is no measure of how often it happens.

## Cause

The wallet prints the result, drops its record of the payment, and exits. From then on an equal command is a new payment. A person has seen the result, but a script that goes by a timeout or an exit status has not.
[The guide](../../docs/guides/moving-coins.md) and promise 66 say with no exception that an interrupted command makes no second payment.

## What to try

No order of those steps closes the gap, since a process can't record that it has exited. An `--id` does, and no payment with one was made twice. But `pay` and `deposit` now take none.
The wallet could keep a finished payment for some minutes, and ask for `--again` before an equal one. Otherwise this is a limit, and the guide should state it. Neither has been tried.
