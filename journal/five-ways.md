# Reading one account in five ways

`five-ways.test.ts`, in the TypeScript client, reads 41 payments by `history.payments`, the wallet's stream, CSV, the wallet service's feed and webhooks.
The first four call one URL, which passes each call to any of four real indexers. In each of ten rounds a seed has one of three of them hang, lag, die, lose its disk or go back to a backup.
Each reader keeps only its cursor. It must end with every payment once, unless the stream or a webhook has said that it has a gap.

Seeds 1 to 7 passed, in ten runs, and found no bug. The seed fixes the faults, but not the timing.

It is weaker than it might be in three ways. The sequencers keep every block, so an indexer's gap closes within seconds. One indexer never fails. And it has not been seen to catch a planted bug.
