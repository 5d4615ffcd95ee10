# Status, doctor and alerts

## The problem

A node said whether it was ready, and how many alarms it had. That left its owner unable to answer the questions that cost money:
is the vault whole, how long is left to kill that claim, and will I be left out of the next lot? Some mistakes also showed nothing at all.
A Keelchain node of another chain, for one, looks just like a quiet chain.

## Where `ferry status` gets the vault

| option | why, or why not |
| --- | --- |
| A row on Quay with the totals | One cheap proof. But it is Quay's own sum, and a bug that forges coins would not pass through it. It also adds a write to every block. |
| Ask a relay's overview | Cheap, but only that relay's word, and the network file names no relay. |
| Read each lot with a proof | Lots are numbered for ever, so this grows with history, and the reads fall at different heights. It can't add up the accounts either. |
| **Download the state, check it against a certificate, and ask Keelchain about each lot** | It trusts no node, and it is the same sum as the public page's. It costs the whole state, so past 64 MiB it waits for `--vault`. |

Everything else in the report is a few rows with proofs, put into an empty state so that the ledger's own code says who is benched.
The count of open claims is the exception: it is the worst that any node's watcher reports. One liar can cause a false alarm that way, but can't hide a claim.

## What the doctor compares with

It reads the configuration with the role's own loader, variables included, so it can't approve a file that the node would refuse.

- **The chain.** All simulated Keelchains have the same first block, so that proves nothing. It compares Quay's newest buried block, or the genesis' before Quay runs.
- **The clock.** Quay's block times mix a bad clock with a stalled Quay, and asking a time server needs a way out that a node may not have. Every HTTP answer has a `Date`, so
  it takes the median of the peers'. That is good to a second, which does for a limit of 2. A slow answer widens the span that counts as right, so a busy machine isn't blamed.
- **Silent peers** are a failure, except for a member that isn't running yet: some founder has to start first.
- **Open files.** The check would have failed in most shells, whose soft limit is 1,024 against a server that takes 4,096 connections. That was the node's fault, and it now raises its own limit.

## Metrics

Alarms were strings scattered over five crates, so nothing could tell whether each had been written up. They are now one enum. Each has a series from the start, at 0,
and a test fails if the runbook's sections are not exactly the alarms and the alerts.

The figures from Quay's state are worked out when Prometheus asks, and none walks a table that grows with users. So a node that nobody scrapes does no more work for them. An operator counts its
seeds once a Keelchain block. The vault's sum does walk every account, so only a relay has it, which was counting it for the public page already. The cost was not measured.

A rule that names a metric which doesn't exist is valid, and silent for ever, and `promtool` can't tell. So a test starts a real Prometheus on a running bridge and demands a series for every name
and every panel. Grafana was not available, so **the dashboard has never been drawn**. No service manager was either: the units are verified and scored, and their variables are tried
on the real program, but **systemd has never started them**.

## A watcher with no key

A key served only to report a claim for its bounty. The easy way to drop it was a key made up at each start. But that watcher would sometimes report first, and burn a bounty that another
had earned. With no key it reports nothing: Quay ejects the cheat all the same.

Its folder is named after the network's id. A devnet is a new network each time, and the last one's graphs would have made every real claim look like an impostor.

The test runs no operator, since each has a watcher inside it. Its twin runs no watcher either, and there the same claim takes the lot.

## What still worked outside a devnet

We went through every route and every place that opens a key.

| found | now |
| --- | --- |
| `ferry cheat` looked for a test key in the file, but the node then took `FERRY_OPERATOR_KEY_FILE` over it. So a real key could be made to cheat. | It reads the configuration as the node does. |
| The cheating watcher accepted a test key on any network. | It asks the network file. |
| Any web page could have its visitor's browser post a reorg to the controls on loopback. Leaving out CORS only hides the answer. | A request with an `Origin` is refused. |
| A page could also call `prioritisetransaction` on the RPC port, which is open to wallets in browsers, and so keep a Challenge out. | The same. |
| The controls could be put on a public address, and couldn't be turned off. | Loopback only, and `--no-controls`. |

The rest held: `/devnet` exists only in the devnet's own process, the Keelchain proxy passes only a list of calls, a call to a signer is signed for its recipient and network,
and the commands for seats are signed requests that refuse a test key.

Keelchain can't know what kind of bridge uses it. One from the ceremony that runs on a Keelchain with controls is at the mercy of anyone on that machine, and a rehearsal needs just that, for the faucet.

```
cargo test --release -p ferry --test cluster_operating --test cluster_ceremony
cargo test --release -p keelchain --test malformed controls
scripts/follow-guide
```
