# K72: One overload run reported promises 1, 4 and 5 broken, and its record was lost

Status: open
Tests: none yet

## How it shows

The first reviews listed it, from the project's own documents and journal.
Three repeats showed only promise 3. A fault of the audit, since mended, would explain it.

## Cause

Unknown.

## What was tried

`scenarios/overload/crashes-and-cheats.toml --load 3 --users-first` was run at ed662da5, on 8 cores that compilers shared, at a load average of 200 to 470. The nodes got about a core and a quarter in all, in the first run.

| seed | promise 3 | promises 1, 2, 4 and 5 | longest stall | deposits minted |
| ---: | ---: | ---: | ---: | ---: |
| 1 | 227,610 violations | 0 | 45 s | 0 |
| 2 | 180,449 | 0 | 33 s | 0 |

Seed 3 was stopped halfway, to free the machine. So five repeats have not shown it again, and no test can be written for it.
