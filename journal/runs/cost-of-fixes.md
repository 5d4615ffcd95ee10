# What the fixes since b1c5baa3 cost at the peak

The release and dcb37c3b played `peak.toml`, [cut to 30 blocks](../../docs/reference/performance.md#method), in turn on an otherwise idle virtual machine with 32 AMD EPYC cores. The seeds were 9301 to 9303. All six runs passed, and no request was refused.

| | b1c5baa3 | dcb37c3b |
| --- | --- | --- |
| CPU a crossing, ms | 14.9, 14.9, 14.8 | 14.4, **15.4**, 14.6 |
| vbytes a crossing | 105.9, 106.2, 105.8 | 106.0, 106.0, 105.8 |
| p99 wait of a deposit, and of a withdrawal, blocks | 7 and 2 | 7 and 2 |
| p99 of Quay's confirmations, ms | 435, 429, 432 | 423, **442**, 427 |

So no cost shows. In the worst run the host kept the machine's cores waiting for 44 s in all, against 1 to 8 s in the others. No fix was timed alone, and the whole 120 blocks were not played.
