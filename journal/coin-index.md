# A relay's index of Keelchain's coins

## The problem

An idle web wallet made 42 `scantxoutset` calls a minute. Bitcoin Core reads its whole UTXO set for each, and serves one at a
time. The simulated node answers from an index, which hid that. Nothing could push a coin's arrival either.

## Options

| option | verdict |
| --- | --- |
| Scan once when a wallet connects, then filter each block by the listeners' scripts | Not built. A relay's death would send 15,000 scans to a node that does one at a time. |
| Ask `getdescriptoractivity` for all listeners' scripts at each block | Not built. The call grows with the listeners, and still needs that first scan. |
| Require an Electrum server | Not built. It is one more service for each relay's owner, and the simulated chain can't feed one. |
| Tables in the relay's SQL index | Not built. A relay shows no block of Quay until that index is written, so each Keelchain block would hold up news. |
| Every unspent output in memory, by the hash of its script | Chosen. It takes about 250 bytes an output (derived), up to `coins_max`. |

Bitcoin's own UTXO set would not fit like this, and would need the rows on disk. `Coins` does no I/O, so only it would change.

## What it must get right

- **A scan must not be older than the node.** Wallets mix scans with calls that still go to the node, such as `getblockcount`. So the
  relay asks the node for its tip before each scan, and waits until the index has it. If that takes over 2 s, the node gets the scan.
- **A mempool belongs to a tip.** One read after a block that the index lacks would make just-mined coins vanish. The index reads the
  mempool, then the tip, and drops the reading if the tip has moved.
- **`getdescriptoractivity` still goes to the node.** A wallet must see the payment that it sent a millisecond ago, and the index reads the
  mempool four times a second. That call blocks no other, and wallets now make it only on news.
- **Reorgs** are undone from 24 blocks of saved rows. A deeper one has the index built again.

## A wrong guess

The first version had no checkpoint, since a test chain is read in a moment. Years of blocks are not, and meanwhile a relay's whole crowd
would poll its node. It now saves itself every 144 blocks. The file is never synced: a torn one fails its checksum, and costs only a rebuild.

## Cost

Each relay fetches every block and waiting transaction. Over 54 s of the peak and its drain, the simulated node used 10 s of CPU with no relay,
14 with 4 and 48 with 29 (release build, quiet 32 cores). So give each few relays a node of their own.
