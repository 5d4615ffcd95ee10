# S4: A network file with the true id and a forger's keys passes every check

Component: wallet
Status: fixed
Tests: `a_network_file_with_the_true_id_and_a_forgers_keys_is_found_out`, `a network file with a forger's keys gives no address`

## How it showed

An independent review changed only the operators' keys in a network file. `doctor` and `status` were content, and the wallet paid an address of the forger's.

## Cause

People were told to compare the id, which is a plain field of the file. Nothing compared the keys with anything.

## Fix

`ferry status` and `ferryd doctor` print a fingerprint of the file's network, settings and roster, and the guides say to compare that. A member's `doctor` works it out from its genesis.
Both commands also hold the file against the founders and settings that Quay proves, and so does `ferry wallet` before it gives out or pays an address. The TypeScript client, and so the web wallet, does that for the founders and for the settings that go into scripts.

A forger that also replaces the sequencers, and runs a Quay of its own, is found only by comparing fingerprints. The URLs are not covered, since users choose their own.

## Cost

One or two more reads of Quay for each address that is asked for.

## Review

An independent review read what the TypeScript check covers, and found every key and setting that goes into an address there. A file with a forged `fee` or `batch_max` passes it, and the fingerprint shows both.
A forged `keelchain_url` shows in neither. That node can't change a payee, but can lie about what is mined, so the guides' advice to use one's own stands. No existing test was changed.
