# U44: Units and containers never ran

Component: operating and upgrading
Status: fixed
Tests: `bin/ferryd/tests/deploy.rs` checks the files. The runs below were by hand, and CI doesn't repeat them

A review of the documents found that neither the systemd units nor the containers had ever been started.

## The run

`71af2dfb` ran once in an emulated Debian 12 machine, with systemd 252 and Docker 20.10, as [the manual](../../docs/operating/deploying.md) says.

- Four sequencers and two operators, each under its unit, founded a bridge, minted a deposit and paid a withdrawal. `doctor` passed with the override that the manual gives.
- The units of a lender, a watcher, and a relay with TLS on port 443 became ready.
- `deploy/compose` started. Its three nodes became ready with no alarm, and the indexer listed the deposit.

The image differed from a release's: its `ferryd` was not static, so the C library was copied in. A reboot, a certificate's renewal and the veto's key were not tried.

## What it found

- **The manual left a node's data behind.** A unit has a folder of its own, so a node that had run before started with an empty disk, and a new bridge waited for consent with `history_lost`. The manual now moves the folder. After that move all four sequencers voted unaided.
- [N2601](N2601-a-closed-pipe-panics.md), by the way.

Advisories were checked by an earlier review, which found [A1](A1-crypto-bigints-advisory.md).
