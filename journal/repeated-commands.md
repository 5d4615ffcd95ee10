# Repeated commands

## The problem

A command with no `--id` kept its payment until it had printed the result, and then forgot it. If it was killed after that, or its caller's timeout fired as it exited, a retry paid again ([MU1](bugs/MU1-killed-after-its-result-pays-again.md)). We wanted no retry to pay twice, and no second payment that is meant to be skipped in silence.

## The floor

Take two runs. In one a script sees the command succeed, and means a second equal payment. In the other its timeout fires first, though the command exits with 0, and it retries. `timeout` and Python's `subprocess.run` both report a timeout then. The wallet sees the same in both runs, so it must pay twice in the second or not pay in the first. Only the caller can tell them apart, by a name for the payment or a word on the repeat.

## Options

| option | a retry | a second payment that is meant | |
| --- | --- | --- | --- |
| Forget the payment as the very last act | Pays twice if its timeout fired during the exit | Is made | Breaks no script, and cures only kills. |
| Report the first payment again, with success | Safe | **Is skipped** | Never. |
| Demand an `--id` with `--yes` | Safe | Needs a name | Breaks every script, and `pay` and `deposit` have no id. |
| Refuse the same command for a fixed time | A loop pays once that time is up | Needs `--again` | |
| Refuse only a repeat of the wallet's last command | Pays twice if another job paid in between | Is mostly made | Our own guide would have needed no change. |
| Refuse, and count `--again` as for interrupted commands | Safe, with `--again` too | The tenth needs it nine times | No way to write a loop of `pay`. |
| **Refuse until it has not been run for 15 minutes** | Safe | Needs `--again`, or a yes on a terminal | Chosen. |

We had [turned a refusal down](mistakes.md#running-a-command-again) as "a clock, and a guess", and since a loop that retries until success would never end. The first is true, and the floor leaves nothing better. For the second, the refusal has an exit status of its own, 3. Fifteen minutes is a guess: longer than a retry's pause, and shorter than an hourly job's.

A command writes its note after printing, and before it forgets the payment. Its last act turns that note into one that expires, or with `--again` deletes it. So a command that dies in between is refused however late it is retried, and with `--again` too. A power cut that undoes the last act costs one refusal, where reporting success from that note would have skipped a payment.

The notes are files in a folder, and not in the wallet's file, so that swaps and the operator's and lender's commands share the code.

## Figures

Each run made 60 sends on a devnet, sent each a SIGKILL at a random time between its result and its median exit, and retried it whatever its status. The machine's load average was 170 to 250 on 32 cores, and the files were in memory. The first row is a release build.

| programs | no `--again`: paid twice | `--again`: died of the signal | of those, paid twice |
| --- | ---: | ---: | ---: |
| Before | 55 of 60 | 23 | 23 |
| The note alone | **0 of 60** | 25 | 23 |
| The note, and an exit straight after the last act | **0 of 60** | 3 | 1 |

With `--again`, each of the others had exited with 0, and its retry paid again, as that flag asks. A payment with no id costs two more flushes, which were not timed.

## What is left

A retry still pays twice after 15 quiet minutes, from another copy of the wallet, or with `--again` once the first run has reached its exit. An `--id` closes all three for payments on Quay. A payment that was cancelled keeps its note, so the same command then needs `--again`.

| elsewhere | |
| --- | --- |
| TypeScript | It keeps a payment until the code that awaits it has run. A program that is killed before its own record is on disk must use a `key`. A library has no exit, and equal calls in a row are common, so it refuses none. |
| The web wallet | A person confirms each payment, and nothing retries one. |
| `pay-batch`, the wallet service, `broadcast`, `submit` and the ceremony | Each names its payment, by an id or a signed transaction. |
| `keys collect`, an operator's `drain` | They move all that is left to the owner's own address. |

## Wrong guesses

- We took the note's deletion for the last act. The runtime's shutdown came after it, and was most of the time in which a kill could land.
- The devnet's tour makes the very payments that it prints, so its reader would have been refused for typing one. It leaves no notes.
