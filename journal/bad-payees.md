# Payees that lose coins

## The problem

An independent test withdrew 1 coin to the address that its own deposit had been swept to, and was told "paid, for good" ([VP1](bugs/VP1-a-withdrawal-to-the-vault-is-lost.md)).
Another withdrew 0.0005 coin to a shop's deposit address. That is under the least deposit, so the shop was never credited.

## Options

| Option | Result |
| --- | --- |
| Credit a payment to the vault | It has no graph, so it is no lot. Nobody knows whose it is. |
| Each client derives the bridge's scripts | It misses lots with substitutes, which have a script for each set of signers, and connectors, which have one for each Claim. |
| Each client looks for an unspent output at the payee, and asks whether Quay watches that | It needs no table. But it misses a script whose outputs are spent, and Quay itself can't refuse. |
| **Quay lists the scripts, and clients read two proven rows** | Chosen. |

Quay lists a roster's scripts when the roster begins: 8, and 2 for each operator. It lists a set of signers' when their Sweep is sent or buried, and a Claim's connectors when it approves that Claim.
It has derived all of those already, so listing costs one row each, and a withdrawal to a taproot address costs two lookups.

Rows are kept for good, because an old vault address is as fatal as a new one. At the peak that is about 60,000 rows a year, nearly all connectors. Lots aren't listed when they are planned, since cheats can make plans fail far more cheaply than they can get Sweeps signed.

The rule itself is `Destination::check`, which Quay, its quotes and every Rust client call. TypeScript is held to vectors of its rows and verdicts.

A payment on Keelchain must work while Quay is down. So a client waits 3 seconds for the rows, and then goes by the scripts that follow from the rosters it knows. TypeScript derives those too, against vectors.

## What is left

- While Quay is down, a client doesn't know lots with substitutes, Take connectors, or other people's deposit addresses.
- An address that Quay has evicted, or that was never opened, looks like any other.
- The connectors of a false Claim aren't listed, nor are those of claims that ended before rules 5.
- A client tells one Quay node whom it is about to pay on Keelchain, if that is a taproot address.
- No other wallet checks anything.
