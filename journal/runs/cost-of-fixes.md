# What the fixes since b1c5baa3 cost at the peak

The release and dcb37c3b played `peak.toml`, [cut to 30 blocks](../../docs/reference/performance.md#method), in turn on an otherwise idle virtual machine with 32 AMD EPYC cores. The seeds were 9301 to 9303. All six runs passed, and no request was refused.

| | b1c5baa3 | dcb37c3b |
| --- | --- | --- |
| CPU a crossing, ms | 14.9, 14.9, 14.8 | 14.4, **15.4**, 14.6 |
| vbytes a crossing | 105.9, 106.2, 105.8 | 106.0, 106.0, 105.8 |
| p99 wait of a deposit, and of a withdrawal, blocks | 7 and 2 | 7 and 2 |
| p99 of Quay's confirmations, ms | 435, 429, 432 | 423, **442**, 427 |

So no cost shows. In the worst run the host kept the machine's cores waiting for 44 s in all, against 1 to 8 s in the others. No fix was timed alone, and the whole 120 blocks were not played.

## At f1d54020

The same method and seeds, on another such machine. All six runs passed, and no request was refused.

| | b1c5baa3 | f1d54020 |
| --- | --- | --- |
| CPU a crossing, ms | 16.2, 14.8, 14.2 | 16.0, 14.3, **17.6** |
| vbytes a crossing | 105.9, 106.2, 105.9 | 106.0, 106.1, 105.7 |
| p99 wait of a deposit, and of a withdrawal, blocks | 7 and 2 | 7 and 2 |
| p99 of Quay's confirmations, ms | 458, 430, 425 | 446, 424, **561** |

The median CPU is 8% higher, within the release's own range. In the worst run the host kept the cores waiting for 384 s, against 3 to 25 s in the others. That is the likely cause, but it was not run again, so a small cost isn't ruled out.

## At 1a486c68

The same again. All six runs passed, and no request was refused.

| | b1c5baa3 | 1a486c68 |
| --- | --- | --- |
| CPU a crossing, ms | 15.3, 14.9, 14.0 | 13.9, **17.5**, 15.8 |
| vbytes a crossing | 105.7, 106.1, 105.7 | 105.9, 105.9, 105.6 |
| p99 wait of a deposit, blocks | 7, 7, 7 | 7, **8**, 7 |
| p99 wait of a withdrawal, blocks | 2 | 2 |
| p99 of Quay's confirmations, ms | 431, 427, 423 | 415, **565**, 462 |
| Time that the host kept the cores waiting, s | 2, 64, 2 | 1, 244, 182 |

The median CPU is 6% higher, and above the release's range. The two worse runs had the busiest host, and the one quiet pair favours the fixes. So a cost is neither shown nor ruled out.

## At c2455c87

The same again. All six runs passed, and no request was refused.

| | b1c5baa3 | c2455c87 |
| --- | --- | --- |
| CPU a crossing, ms | 14.4, 14.2, 14.2 | 14.5, **14.8**, 14.6 |
| vbytes a crossing | 106.0, 106.1, 105.8 | 106.2, 106.1, 105.6 |
| p99 wait of a deposit, and of a withdrawal, blocks | 7 and 2 | 7 and 2 |
| p99 of Quay's confirmations, ms | 425, 425, 424 | 419, **431**, 428 |
| Time that the host kept the cores waiting, s | 1, 4, 3 | 2, 2, 7 |

The median CPU is 2.5% higher, and above the release's range. It was higher on every seed, by 0.4 to 4.2%, and the host was quiet in all six runs. That points to a small cost, but three pairs don't fix its size, and no fix was timed alone.

## Under rules 5

The peak, cut to 30 blocks, in turn on one idle 32-core machine. All six runs passed, with waits of 7 blocks in and 2 out, and nothing refused.

| seed | CPU a crossing at 2212981f, ms | at f41571df | operators' CPU, s | sequencers' | vbytes a crossing |
| ---: | ---: | ---: | --- | --- | --- |
| 9501 | 15.24 | 15.58 | 451, 476 | 223, 210 | 105.1, 105.5 |
| 9502 | 14.33 | 15.09 | 432, 462 | 203, 207 | 105.7, 105.7 |
| 9503 | 14.69 | 15.40 | 439, 462 | 205, 214 | 105.5, 106.0 |

So the cures cost about 0.6 ms a crossing, or 4%, nearly all of it in operators. [Their archives](../operators-keep-the-archive.md) were put at 0.25 ms, and the rest is untraced. Quay commitments delayed no deposit by a block.
