# Bitcoin Core's unusual answers

## The problem

Keelchain always gave its best answer, so no test showed what a member does with Core's others. A review against Core's RPC documentation found four.

| Core | what we did |
| --- | --- |
| A new or quiet node leaves out `feerate` | The operator's whole look at the mempool failed, so it spent nothing. On a devnet at bb0feab3 a withdrawal was reclaimable after 20 such blocks, while 4 of 4 operators showed 200 and `doctor` passed ([N360](bugs/N360-no-estimate-stops-payouts.md)). |
| Without `-txospenderindex`, `gettxspendingprevout` reads only the mempool | A mined spend read as unspent, and an operator would have saved a true fact as a breach. |
| One `scantxoutset` runs at a time, and any caller can abort it | Error -8 failed a wallet's command, and `success: false` passed for a whole scan. |
| It asks for a password or a cookie | A 401 read as a malformed answer, and there was no way to give a cookie. |

Reading the client for more of the kind found that a reply with neither `result` nor `error` read as null, which to `gettxout` means spent. Spenders were matched to outpoints
by position, with no check of their number. A negative amount read as 0. And "no such transaction" has the same code as "I have no index to tell".

## Choices

**The fallback is in the client.** An `Option` would have left each of some fifteen callers to get it right. `fee_rate` gives the higher of the mempool's floor and the normal rate, and
`fee_estimate` is for a caller that wants to know. Quay's going rate was the other candidate. It tracks a spike better, but it would let a captured Quay choose what an operator bids.
A sequencer reports its fallback too: with no report, a rate from an old spike would stand for as long as its node is quiet.

**The cookie file is named in the environment, and goes only to loopback.** A setting would have been needed in five roles and the wallet. A parameter in the URL would have reached them all, but
URLs come from `network.json`, and a stranger's file could then have any local file sent to him.

**A scan is tried again for as long as one call may take.** A lock in our process would not cover a wallet and an operator that share a node.

**Keelchain gives these answers only when asked**, by the control `setquirks`. One scan at a time by default would be truer, but its scans read an index, and are over before another can meet them.

## What is not shown

Nothing ran against Core. The texts that we match, "Scan already" and "index", are not in its RPC documentation. If the first differs, a busy node fails the call as before. If the second does, a node without `-txindex` says "unknown", and `doctor` still fails it.
