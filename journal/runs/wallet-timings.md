# Every wallet action, timed

From `npm run timings -w clients/web`, one run each. [The journal](../wallet-timings.md) says what was changed.
A cell has wall time / CPU time, in seconds, and for the client and the browser the longest that the event loop was blocked.

## With libwally, and ids in a database

Both runs are release builds on a shared machine with 32 cores. The first two columns are `5cf4ad15`, at a load average of 13 to 26.
The last is from just before the fix of [N961](../bugs/N961-ids-of-another-history.md), at 140 to 420. Bold marks over 2 s of CPU. The 5,000 rows have 10 s of wall time.

| command line | new | large | large, busy |
| --- | ---: | ---: | ---: |
| pay-batch, 5,000 mixed rows | 1.31 / 1.53 | – | – |
| serve, 5,000 mixed rows, with its start and stop | 2.14 / 2.18 | – | – |
| pay-batch, 10 rows | 0.21 / 0.18 | 0.79 / 0.86 | 0.93 / 0.42 |
| statement, the first | 0.24 / 0.11 | **7.32 / 5.77** | **13.20 / 4.32** |
| statement, again | 0.25 / 0.14 | 0.69 / 0.72 | 0.95 / 0.38 |
| statement, the payee's first | 0.15 / 0.12 | **6.66 / 5.09** | **10.33 / 3.40** |
| verify a statement | 0.08 / 0.10 | **3.64 / 2.04** | 6.52 / 1.04 |
| reserves | 0.12 / 0.16 | 0.08 / 0.11 | 0.17 / 0.05 |
| verify reserves | 0.09 / 0.11 | 0.06 / 0.09 | 0.18 / 0.05 |
| addresses, 100 | 0.19 / 0.22 | 0.12 / 0.15 | 0.38 / 0.09 |
| serve, start and stop | 0.21 / 0.20 | 0.21 / 0.23 | 0.33 / 0.12 |
| new | 0.04 / 0.05 | 0.04 / 0.05 | 0.10 / 0.04 |
| restore | 0.04 / 0.06 | 0.05 / 0.05 | 0.10 / 0.02 |
| encrypt | 2.00 / 2.00 | 1.42 / 1.43 | 1.98 / 0.90 |
| decrypt | 1.18 / 1.19 | 1.87 / 1.87 | 2.43 / 0.95 |
| key | 0.03 / 0.04 | 0.05 / 0.06 | 0.07 / 0.03 |
| descriptors | 0.05 / 0.08 | 0.07 / 0.08 | 0.16 / 0.06 |
| balance | 0.06 / 0.09 | 0.19 / 0.13 | 0.22 / 0.07 |
| send | 0.10 / 0.06 | 0.09 / 0.09 | 0.21 / 0.06 |
| withdraw --quote | 0.06 / 0.06 | 0.08 / 0.09 | 0.26 / 0.07 |
| withdraw | 0.09 / 0.08 | 0.10 / 0.10 | 0.29 / 0.07 |
| status | 0.06 / 0.08 | 0.09 / 0.09 | 0.14 / 0.05 |
| deposit, its address | 0.06 / 0.06 | 0.08 / 0.09 | 0.23 / 0.07 |
| deposit | 0.06 / 0.07 | 0.12 / 0.11 | 0.27 / 0.07 |
| bump | 0.06 / 0.07 | 0.12 / 0.10 | 0.32 / 0.08 |
| cancel a deposit | 0.06 / 0.07 | 0.17 / 0.16 | 0.29 / 0.06 |
| pay | 0.05 / 0.07 | 0.13 / 0.09 | 0.25 / 0.06 |
| pay all | 0.08 / 0.09 | 0.18 / 0.15 | 0.67 / 0.12 |
| pay most, as a PSBT | 0.05 / 0.07 | 0.13 / 0.10 | 0.31 / 0.06 |
| broadcast that | 0.05 / 0.06 | 0.11 / 0.09 | 0.16 / 0.05 |
| refund | 0.05 / 0.06 | 0.10 / 0.14 | 0.29 / 0.13 |
| cancel a withdrawal | 0.09 / 0.10 | 0.11 / 0.10 | 0.18 / 0.06 |
| reclaim | 0.08 / 0.09 | 0.12 / 0.12 | 0.36 / 0.13 |
| send --id, a new one | 0.08 / 0.07 | failed | 1.29 / 0.26 |
| send --id, the oldest | 0.07 / 0.08 | – | 0.61 / 0.25 |
| policy set | 0.07 / 0.08 | – | 0.44 / 0.09 |
| policy show | 0.06 / 0.06 | – | 0.21 / 0.05 |
| send --unsigned | 0.08 / 0.11 | – | 0.27 / 0.06 |
| sign | 0.04 / 0.04 | – | 0.09 / 0.04 |
| submit | 0.07 / 0.08 | – | 0.16 / 0.05 |
| rotate | 0.07 / 0.07 | – | 0.42 / 0.06 |

| client | new | large | large, busy |
| --- | ---: | ---: | ---: |
| fromMnemonic | 0.03 / 0.03 / 0.04 | 0.05 / 0.07 / 0.06 | 0.08 / 0.06 / 0.09 |
| encryptWords | 1.09 / 1.29 / 1.10 | 1.10 / 1.34 / 1.11 | 0.94 / 0.71 / 0.96 |
| decryptWords | 0.93 / 1.14 / 0.93 | 1.09 / 1.28 / 1.10 | 1.62 / 0.76 / 1.62 |
| balance | 0.01 / 0.01 / 0.01 | 0.01 / 0.01 / 0.01 | 0.04 / 0.02 / 0.03 |
| keelchainHoldings | 0.02 / 0.03 / 0.02 | 0.08 / 0.08 / 0.02 | 0.22 / 0.07 / 0.04 |
| depositAddress | 0.06 / 0.06 / 0.02 | 0.05 / 0.05 / 0.03 | 0.25 / 0.08 / 0.13 |
| descriptors | 0.02 / 0.02 / 0.03 | 0.03 / 0.04 / 0.03 | 0.09 / 0.04 / 0.07 |
| deposits | 0.03 / 0.02 / 0.03 | 0.01 / 0.01 / 0.02 | 0.05 / 0.01 / 0.04 |
| withdrawals | 0.01 / 0.01 / 0.01 | 0.01 / 0.01 / 0.01 | 0.04 / 0.01 / 0.04 |
| payments | 0.01 / 0.01 / 0.01 | 0.01 / 0.01 / 0.01 | 0.04 / 0.01 / 0.02 |
| resume | 0.00 / 0.00 / 0.01 | 0.00 / 0.00 / 0.01 | 0.00 / 0.00 / 0.01 |
| news, to its coins | 0.05 / 0.03 / 0.06 | 0.05 / 0.07 / 0.03 | 0.13 / 0.05 / 0.10 |
| history.transfers | 0.08 / 0.05 / 0.01 | 0.26 / 0.25 / 0.04 | 0.43 / 0.15 / 0.04 |
| history.payments, 1,000 | 0.01 / 0.01 / 0.01 | 0.62 / 0.66 / 0.04 | 1.12 / 0.45 / 0.07 |
| send | 0.02 / 0.02 / 0.02 | 0.02 / 0.02 / 0.02 | 0.07 / 0.01 / 0.02 |
| withdrawalMax | 0.02 / 0.03 / 0.02 | 0.02 / 0.02 / 0.01 | 0.04 / 0.01 / 0.02 |
| withdraw | 0.07 / 0.02 / 0.02 | 0.07 / 0.02 / 0.02 | 0.07 / 0.01 / 0.02 |
| deposit | 0.09 / 0.10 / 0.05 | 0.12 / 0.14 / 0.03 | 0.45 / 0.16 / 0.07 |
| speedUp | 0.06 / 0.07 / 0.02 | 0.16 / 0.19 / 0.04 | 0.49 / 0.18 / 0.11 |
| pay | 0.04 / 0.05 / 0.03 | 0.10 / 0.09 / 0.03 | 0.32 / 0.10 / 0.09 |
| dropped | 0.01 / 0.01 / 0.01 | 0.07 / 0.04 / 0.02 | 0.13 / 0.03 / 0.04 |
| giveUp | 0.05 / 0.05 / 0.03 | 0.11 / 0.24 / 0.02 | 0.36 / 0.11 / 0.09 |
| refund | 0.03 / 0.04 / 0.02 | 0.03 / 0.03 / 0.02 | 0.05 / 0.02 / 0.03 |
| paymentMax | 0.02 / 0.02 / 0.01 | 0.09 / 0.06 / 0.03 | 0.11 / 0.04 / 0.03 |
| paymentFee, of all | 0.06 / 0.18 / 0.04 | 0.10 / 0.12 / 0.04 | 0.19 / 0.09 / 0.07 |
| pay all | 0.06 / 0.09 / 0.04 | **1.87 / 2.47 / 0.10** | **5.49 / 2.29 / 0.29** |
| paymentMax, after that | 0.01 / 0.01 / 0.01 | 0.11 / 0.09 / 0.02 | 0.33 / 0.23 / 0.08 |
| pay all, as a PSBT | 0.04 / 0.04 / 0.03 | 0.19 / 0.20 / 0.08 | 0.46 / 0.14 / 0.18 |
| broadcast that | 0.03 / 0.04 / 0.02 | **1.51 / 2.11 / 0.10** | 3.94 / 1.76 / 0.23 |
| cancel | 0.02 / 0.02 / 0.02 | 0.02 / 0.01 / 0.02 | 0.04 / 0.01 / 0.01 |
| reclaim | 0.02 / 0.02 / 0.02 | 0.02 / 0.01 / 0.02 | 0.07 / 0.01 / 0.04 |

| browser | new | large | large, busy |
| --- | ---: | ---: | ---: |
| restore | 0.86 / 1.27 / 0.17 | 0.95 / 1.51 / 0.21 | 1.29 / 1.05 / 0.23 |
| reload | 0.55 / 1.05 / 0.12 | 0.76 / 1.46 / 0.14 | 1.11 / 0.93 / 0.37 |
| save descriptors | 0.12 / 0.16 / 0.00 | 0.09 / 0.12 / 0.00 | 0.13 / 0.08 / 0.00 |
| encrypt | 0.93 / 1.36 / 0.00 | 1.44 / 1.36 / 0.00 | 1.00 / 0.85 / 0.00 |
| lock | 0.08 / 0.07 / 0.00 | 0.08 / 0.06 / 0.00 | 0.08 / 0.05 / 0.00 |
| unlock | 1.46 / 1.92 / 0.00 | 1.45 / 1.94 / 0.00 | 1.67 / 1.25 / 0.00 |
| receive | 0.11 / 0.16 / 0.00 | 0.11 / 0.16 / 0.00 | 0.14 / 0.07 / 0.00 |
| review a transfer | 0.26 / 0.25 / 0.00 | 0.20 / 0.19 / 0.00 | 0.29 / 0.13 / 0.00 |
| send | 0.20 / 0.27 / 0.00 | 0.22 / 0.29 / 0.00 | 0.36 / 0.21 / 0.00 |
| review a withdrawal | 0.33 / 0.32 / 0.00 | 0.27 / 0.26 / 0.00 | 0.40 / 0.21 / 0.00 |
| withdraw | 0.21 / 0.29 / 0.00 | 0.13 / 0.17 / 0.00 | 0.37 / 0.31 / 0.00 |
| deposit, its address | 0.43 / 0.68 / 0.00 | 0.36 / 0.62 / 0.00 | 0.66 / 0.57 / 0.00 |
| review a deposit | 0.16 / 0.20 / 0.00 | 0.30 / 0.31 / 0.00 | 0.51 / 0.33 / 0.00 |
| deposit | 0.26 / 0.35 / 0.00 | 0.32 / 0.37 / 0.00 | 0.55 / 0.44 / 0.00 |
| speed it up | 1.06 / 1.08 / 0.00 | 0.89 / 0.92 / 0.00 | 1.83 / 1.42 / 0.00 |
| refund | 0.25 / 0.30 / 0.00 | 0.37 / 0.42 / 0.00 | 0.56 / 0.41 / 0.00 |
| pay | 0.23 / 0.30 / 0.00 | 0.25 / 0.29 / 0.00 | 0.48 / 0.38 / 0.00 |
| Max | 0.12 / 0.13 / 0.00 | 0.22 / 0.25 / 0.00 | 0.31 / 0.17 / 0.00 |
| review paying all | 0.12 / 0.14 / 0.00 | 0.23 / 0.26 / 0.00 | 0.35 / 0.27 / 0.00 |
| pay all | 0.22 / 0.29 / 0.00 | **2.01 / 3.32 / 0.07** | **2.15 / 2.39 / 0.10** |
| cancel a withdrawal | 0.33 / 0.41 / 0.00 | 0.30 / 0.39 / 0.00 | 0.55 / 0.50 / 0.00 |
| reclaim | 0.31 / 0.39 / 0.00 | 0.27 / 0.35 / 0.00 | 0.31 / 0.29 / 0.00 |

The quieter run failed at the large wallet's `send --id`, and left out the seven rows after it. The script had rewritten the wallet's file in JavaScript, which rounded a 64-bit number in it, so the wallet refused its database.
In the busy run the 5,000 rows took 6.17 s from a file, and **10.99 s** through the service.

## The first round

"Before" is `d5af2fae` in a release build, at a load average of 130 to 500 on 32 cores. "After" is the dev profile, at about 100.
So the wall times can't be compared, and the CPU times only roughly. CPU time leaves out the nodes'.
The client's and the browser's later figures for spending every coin, and for broadcasting that PSBT, are of a sighash that [was not kept](../wallet-timings.md#tried-and-left).
A dash was not measured. The large wallet's earlier run left out `pay all`, which had failed in the run before, and ended at the browser's.

### The command line

| action | new, before | new, after | large, before | large, after |
| --- | ---: | ---: | ---: | ---: |
| pay-batch, 10 rows | 0.63 / 0.05 | 1.70 / 0.09 | 2.30 / 1.36 | 0.89 / 0.70 |
| statement, the first | 1.32 / 0.04 | 0.62 / 0.04 | **16.46 / 6.54** | **5.79 / 4.21** |
| statement, again | 1.28 / 0.04 | 2.35 / 0.15 | 1.90 / 1.02 | 3.85 / 0.92 |
| statement, the payee's first | 1.56 / 0.04 | 4.11 / 0.10 | **13.52 / 4.61** | **5.70 / 3.25** |
| verify a statement | 1.72 / 0.03 | 2.65 / 0.04 | 9.42 / 1.92 | 3.27 / 1.60 |
| reserves | 2.73 / 0.04 | 1.40 / 0.08 | 1.05 / 0.53 | 0.42 / 0.37 |
| verify reserves | 1.44 / 0.04 | 1.40 / 0.10 | 0.06 / 0.04 | 0.04 / 0.04 |
| addresses, 100 | 5.56 / 0.07 | 3.49 / 0.18 | 0.28 / 0.08 | 0.08 / 0.07 |
| serve, start and stop | 9.42 / 0.16 | 4.61 / 0.16 | 0.91 / 0.54 | 0.46 / 0.43 |
| new | 0.06 / 0.02 | 0.04 / 0.02 | 0.07 / 0.01 | 0.03 / 0.03 |
| restore | 1.16 / 0.02 | 0.19 / 0.03 | 0.06 / 0.03 | 0.02 / 0.02 |
| encrypt | 37.59 / 0.68 | 5.18 / 0.88 | 1.93 / 1.32 | 1.04 / 1.01 |
| decrypt | 28.88 / 0.68 | 1.42 / 0.63 | 2.96 / 1.44 | 1.17 / 1.14 |
| key | 0.22 / 0.01 | 0.14 / 0.02 | 0.54 / 0.48 | 0.46 / 0.39 |
| descriptors | 0.22 / 0.03 | 0.56 / 0.02 | 1.73 / 1.15 | 1.33 / 0.86 |
| balance | 0.30 / 0.03 | 0.44 / 0.03 | 2.55 / 1.23 | 1.44 / 0.93 |
| send | 0.46 / 0.03 | 0.88 / 0.04 | 2.93 / 1.98 | 1.64 / 1.37 |
| withdraw --quote | 0.40 / 0.03 | 1.09 / 0.04 | 2.10 / 1.15 | 0.94 / 0.91 |
| withdraw | 0.54 / 0.05 | 2.33 / 0.09 | **4.15 / 2.68** | 2.04 / 1.79 |
| status | 0.63 / 0.03 | 0.69 / 0.04 | 2.34 / 1.45 | 1.08 / 1.03 |
| deposit, its address | 0.24 / 0.03 | 0.40 / 0.04 | 3.75 / 1.88 | 1.53 / 1.48 |
| deposit | 0.56 / 0.05 | 0.43 / 0.04 | **5.64 / 3.03** | **2.52 / 2.35** |
| bump | 0.75 / 0.03 | 0.14 / 0.04 | 1.81 / 1.16 | 1.09 / 1.00 |
| cancel a deposit | 0.25 / 0.05 | 0.32 / 0.04 | 3.53 / 1.25 | 1.05 / 0.99 |
| pay | 0.17 / 0.02 | 0.12 / 0.04 | 3.37 / 1.45 | 1.10 / 1.06 |
| pay all | 0.47 / 0.03 | 0.07 / 0.03 | **failed** | 1.38 / 1.20 |
| pay most, as a PSBT | – | 0.04 / 0.02 | 1.95 / 1.00 | 2.64 / 0.84 |
| broadcast that | 0.19 / 0.03 | 0.07 / 0.03 | **14.74 / 3.76** | 3.07 / 1.08 |
| refund | 0.21 / 0.02 | 0.09 / 0.04 | **13.32 / 2.10** | 1.41 / 1.04 |
| cancel a withdrawal | 0.15 / 0.04 | 0.05 / 0.04 | – | 1.12 / 1.01 |
| reclaim | 0.11 / 0.04 | 0.12 / 0.04 | – | **3.06 / 2.63** |
| policy set | 0.15 / 0.04 | 0.07 / 0.04 | – | **2.25 / 2.16** |
| policy show | 0.06 / 0.03 | 0.05 / 0.03 | – | 1.81 / 1.72 |
| send --unsigned | 0.10 / 0.04 | 0.05 / 0.04 | – | 1.85 / 1.81 |
| sign | 0.06 / 0.02 | 0.03 / 0.02 | – | 0.91 / 0.89 |
| submit | 0.22 / 0.03 | 0.04 / 0.03 | – | 0.14 / 0.07 |
| rotate | 0.29 / 0.04 | 0.06 / 0.04 | – | **2.57 / 2.34** |

### The client

| action | new, before | new, after | large, before | large, after |
| --- | ---: | ---: | ---: | ---: |
| fromMnemonic | 0.23 / 0.11 / 0.24 | 0.05 / 0.06 / 0.05 | 0.37 / 0.13 / 0.37 | 0.11 / 0.08 / 0.12 |
| encryptWords | 16.10 / 1.21 / 16.11 | 1.04 / 1.09 / 1.05 | 19.68 / 1.70 / 19.70 | 1.35 / 1.38 / 1.36 |
| decryptWords | 10.35 / 1.31 / 10.36 | 0.93 / 0.98 / 0.93 | 5.06 / 1.63 / 5.07 | 1.76 / 1.42 / 1.77 |
| balance | 0.02 / 0.02 / 0.02 | 0.01 / 0.01 / 0.01 | 0.05 / 0.02 / 0.04 | 0.02 / 0.01 / 0.02 |
| keelchainHoldings | 0.05 / 0.02 / 0.04 | 0.01 / 0.01 / 0.01 | 0.27 / 0.09 / 0.04 | 0.11 / 0.07 / 0.04 |
| depositAddress | 1.37 / 0.11 / 0.64 | 0.06 / 0.06 / 0.02 | 0.29 / 0.10 / 0.16 | 0.07 / 0.08 / 0.04 |
| descriptors | 0.55 / 0.03 / 0.51 | 0.03 / 0.02 / 0.03 | 0.13 / 0.04 / 0.11 | 0.04 / 0.04 / 0.04 |
| deposits | 0.23 / 0.02 / 0.21 | 0.01 / 0.01 / 0.01 | 0.10 / 0.02 / 0.10 | 0.03 / 0.02 / 0.03 |
| withdrawals | 0.12 / 0.02 / 0.12 | 0.01 / 0.01 / 0.01 | 0.06 / 0.02 / 0.06 | 0.02 / 0.01 / 0.01 |
| payments | 0.01 / 0.01 / 0.01 | 0.01 / 0.01 / 0.01 | 0.01 / 0.01 / 0.01 | 0.01 / 0.01 / 0.01 |
| resume | 0.00 / 0.00 / 0.01 | 0.00 / 0.00 / 0.01 | 0.00 / 0.00 / 0.01 | 0.00 / 0.00 / 0.01 |
| news, to its coins | 0.11 / 0.03 / 0.09 | 0.02 / 0.02 / 0.02 | 0.24 / 0.07 / 0.24 | 0.08 / 0.06 / 0.07 |
| history.transfers | 0.98 / 0.08 / 0.23 | 0.11 / 0.06 / 0.02 | 0.81 / 0.25 / 0.07 | 0.26 / 0.29 / 0.02 |
| history.payments, 1,000 | 0.95 / 0.02 / 0.74 | 0.02 / 0.02 / 0.02 | **19.47 / 5.50 / 0.10** | **17.02 / 6.44 / 0.09** |
| send | 1.46 / 0.02 / 0.61 | 0.02 / 0.01 / 0.01 | 0.09 / 0.04 / 0.05 | 0.07 / 0.02 / 0.04 |
| withdrawalMax | 0.25 / 0.02 / 0.04 | 0.01 / 0.01 / 0.01 | 0.02 / 0.01 / 0.01 | 0.01 / 0.01 / 0.01 |
| withdraw | 0.43 / 0.02 / 0.22 | 0.02 / 0.01 / 0.02 | 0.07 / 0.02 / 0.03 | 0.08 / 0.02 / 0.03 |
| deposit | 0.82 / 0.15 / 0.23 | 0.08 / 0.08 / 0.04 | 0.35 / 0.18 / 0.16 | 0.18 / 0.17 / 0.05 |
| speedUp | 0.31 / 0.11 / 0.18 | 0.09 / 0.07 / 0.06 | 0.68 / 0.33 / 0.20 | 0.14 / 0.13 / 0.05 |
| pay | 0.76 / 0.08 / 0.53 | 0.03 / 0.04 / 0.03 | 0.32 / 0.12 / 0.12 | 0.15 / 0.11 / 0.08 |
| dropped | 0.02 / 0.01 / 0.02 | 0.01 / 0.01 / 0.01 | 0.13 / 0.04 / 0.05 | 0.10 / 0.05 / 0.04 |
| giveUp | 0.22 / 0.08 / 0.16 | 0.05 / 0.04 / 0.02 | 0.12 / 0.10 / 0.05 | 0.12 / 0.08 / 0.03 |
| refund | 0.21 / 0.05 / 0.18 | 0.02 / 0.02 / 0.02 | 0.04 / 0.03 / 0.04 | 0.03 / 0.03 / 0.02 |
| paymentMax | 0.11 / 0.03 / 0.07 | 0.01 / 0.01 / 0.01 | 0.36 / 0.09 / 0.13 | 0.07 / 0.06 / 0.02 |
| paymentFee, of all | 0.45 / 0.10 / 0.41 | 0.02 / 0.02 / 0.02 | **6.59 / 2.74 / 6.36** | 0.12 / 0.19 / 0.06 |
| pay all | 0.77 / 0.12 / 0.67 | 0.08 / 0.05 / 0.07 | **74.03 / 55.48 / 73.62** | **30.15 / 9.45 / 0.68** |
| paymentMax, after that | 0.07 / 0.03 / 0.05 | 0.01 / 0.01 / 0.01 | 0.14 / 0.08 / 0.03 | 0.11 / 0.08 / 0.02 |
| pay all, as a PSBT | 0.38 / 0.11 / 0.26 | 0.03 / 0.04 / 0.03 | **25.35 / 19.66 / 25.17** | 1.50 / 1.04 / 1.39 |
| broadcast that | 0.06 / 0.02 / 0.03 | 0.03 / 0.02 / 0.02 | **61.92 / 44.34 / 61.30** | **10.09 / 8.42 / 0.81** |
| cancel | 0.17 / 0.04 / 0.08 | 0.02 / 0.01 / 0.01 | – | 0.04 / 0.03 / 0.02 |
| reclaim | 0.08 / 0.03 / 0.05 | 0.03 / 0.01 / 0.02 | – | 0.07 / 0.01 / 0.02 |

### The browser

| action | new, before | new, after | large, before | large, after |
| --- | ---: | ---: | ---: | ---: |
| restore | 1.46 / 1.14 / 0.32 | 0.63 / 0.69 / 0.15 | 1.27 / 0.91 / 0.24 | 1.09 / 1.15 / 0.17 |
| reload | 1.12 / 0.98 / 0.26 | 0.54 / 0.74 / 0.13 | 1.16 / 0.97 / 0.31 | 0.55 / 0.96 / 0.11 |
| save descriptors | 0.16 / 0.07 / 0.00 | 0.08 / 0.04 / 0.00 | 0.18 / 0.12 / 0.00 | 0.11 / 0.14 / 0.00 |
| encrypt | 1.35 / 1.34 / 1.14 | 0.88 / 0.93 / 0.00 | 1.08 / 0.98 / 0.93 | 1.37 / 1.13 / 0.00 |
| lock | 0.10 / 0.04 / 0.00 | 0.07 / 0.04 / 0.00 | 0.07 / 0.03 / 0.00 | 0.07 / 0.07 / 0.00 |
| unlock | 2.34 / 1.95 / 1.35 | 1.01 / 1.19 / 0.00 | 1.75 / 1.43 / 0.84 | 1.35 / 1.67 / 0.00 |
| receive | 0.12 / 0.07 / 0.00 | 0.09 / 0.04 / 0.00 | 0.08 / 0.07 / 0.00 | 0.09 / 0.07 / 0.00 |
| review a transfer | 0.32 / 0.20 / 0.00 | 0.18 / 0.11 / 0.00 | 0.20 / 0.10 / 0.00 | 0.17 / 0.11 / 0.00 |
| send | 0.47 / 0.40 / 0.00 | 0.12 / 0.10 / 0.00 | 0.22 / 0.13 / 0.00 | 0.19 / 0.21 / 0.00 |
| review a withdrawal | 0.61 / 0.32 / 0.00 | 0.21 / 0.13 / 0.00 | 0.40 / 0.23 / 0.00 | 0.25 / 0.17 / 0.00 |
| withdraw | 0.33 / 0.22 / 0.00 | 0.22 / 0.21 / 0.00 | 0.32 / 0.22 / 0.00 | 0.11 / 0.13 / 0.00 |
| deposit, its address | 0.74 / 0.54 / 0.00 | 0.28 / 0.30 / 0.00 | 0.50 / 0.38 / 0.00 | 0.31 / 0.47 / 0.00 |
| review a deposit | 1.02 / 0.58 / 0.10 | 0.53 / 0.24 / 0.00 | 0.45 / 0.32 / 0.00 | 0.30 / 0.28 / 0.00 |
| deposit | 0.50 / 0.39 / 0.00 | 0.62 / 0.24 / 0.08 | 0.57 / 0.43 / 0.00 | 0.31 / 0.25 / 0.00 |
| speed it up | 2.08 / 1.03 / 0.00 | 1.98 / 0.74 / 0.00 | 1.21 / 0.83 / 0.00 | 0.94 / 0.89 / 0.00 |
| refund | 0.57 / 0.36 / 0.00 | 0.20 / 0.14 / 0.00 | 0.51 / 0.35 / 0.00 | 0.48 / 0.37 / 0.00 |
| pay | 0.87 / 0.39 / 0.05 | 0.21 / 0.18 / 0.00 | 0.29 / 0.24 / 0.00 | 0.54 / 0.32 / 0.00 |
| Max | 0.24 / 0.15 / 0.00 | 0.08 / 0.06 / 0.00 | 0.26 / 0.18 / 0.00 | 0.51 / 0.33 / 0.00 |
| review paying all | 0.26 / 0.15 / 0.00 | 0.12 / 0.08 / 0.00 | 0.94 / 0.91 / 0.63 | 0.46 / 0.27 / 0.07 |
| pay all | 0.49 / 0.31 / 0.06 | 0.17 / 0.17 / 0.00 | **failed** | **3.73 / 3.38 / 0.13** |
| cancel a withdrawal | 0.31 / 0.27 / 0.00 | 0.16 / 0.25 / 0.00 | – | 0.31 / 0.26 / 0.00 |
| reclaim | 0.37 / 0.23 / 0.00 | 0.14 / 0.17 / 0.00 | – | 0.16 / 0.15 / 0.00 |
