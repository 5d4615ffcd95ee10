# MU1: A command that is killed after it has printed its result pays again when repeated

Component: wallet
Status: fixed
Tests: `a_retry_after_the_result_is_refused_and_again_makes_a_second_payment`, `taking_profit_pays_once_if_it_is_interrupted_and_run_again`, `a_loop_of_retries_never_pays_and_a_later_command_does`, `a_command_that_died_before_its_end_is_refused_however_late_and_with_again_too`

## How it shows

[An independent test](../runs/upgrade-to-rules-5.md) gave `send`, `withdraw` and `pay` with no `--id` 0.15 s, killed them, and repeated any that had not returned. Seven payments were made more than once, in three runs. Release 0.3.0 does the same.

The last run kept what each killed command had printed. The three that had printed their result were paid twice, and the 16 that had not were paid once. The earlier runs threw that output away, so their cause is inferred. Some of these commands may have ended before the signal came.

On a devnet, 35 sends that were killed before they printed were each paid once. Of 91 that died of the signal after printing, 86 were paid twice. Most of those were killed on purpose as their output arrived, so this is no measure of how often it happens.

## Cause

The wallet prints the result, drops its record of the payment, and exits. From then on an equal command is a new payment. A person has seen the result, but a script that goes by a timeout or an exit status has not.
[The guide](../../docs/guides/moving-coins.md) and promise 66 said with no exception that an interrupted command makes no second payment.

`send-many`, `lock make` and `swap` did the same, as did an operator's `send` and `withdraw` and a lender's `send`. The last also read its balance after it had dropped its record, so a failed read made a retry pay twice.

## Fix

A paying command leaves a note of its result, and the same command is refused with exit status 3 until it has not been run for 15 minutes. [Repeated commands](../repeated-commands.md) has the options, the figures, and why a gap is left for `--again`.
