# N161: Two equal wallet commands that overlap both succeed, and one payment is made

Component: wallet
Status: fixed
Tests: `a_command_does_not_take_the_payment_of_one_that_is_still_running_for_its_own`

## How it showed

An independent tester found it, on real processes, with no fault. Two equal `withdraw` or `deposit` commands, started together or while the first still waited, both exited with 0 and the same id.

## Cause

A command lets go of the wallet's file while it follows its payment. The second found the record there, and took its command for interrupted.

## Fix

Before it lets go, a command locks a file that is named after its payment. An equal command that finds that locked fails, and says to wait or add `--again`.
It doesn't pay by itself, since its user may believe that the first has died.

## Cost

Equal payments at once need different counts of `--again`. A command that is killed leaves an empty file beside the wallet until it is run again.

## Review

An independent tester reran the first case, which passes.
