# N820: A rotation that was written earlier brings a leaked key back

Component: wallet
Status: fixed
Tests: `a_rotation_that_was_written_earlier_cannot_bring_a_replaced_key_back`, `a_policy_that_was_signed_before_a_key_was_replaced_cant_bring_it_back`

## How it showed

In an independent review, owners signed the replacement of one of them. Before that was submitted, the hot key leaked and was replaced. The first file then landed, and the leaked key
paid again with a new limit: 0.175 coins in a minute, against a daily 0.1. It was never released.

## Cause

`rotate` writes the whole policy, with one key changed, and the file lives for 72 hours. Nothing tied it to the policy that it was made from.

## Fix

The nonce of a `set_policy` is the first unspent one from a hash of the policy in force. Two proposals from one policy so conflict on Quay itself.

A check in `submit` wouldn't stop a thief who has the signed file. Naming the old policy in the request would also cover other clients, and a change that lands in the
milliseconds between `rotate`'s two reads of the policy, but it changes the request's format.

## The second fix

That left other clients open, and [QC7](QC7-replaced-hot-key-comes-back.md) undid it for ours. Quay now notes each key that an account's policy leaves out. A policy that names such a key needs a nonce that is derived from the policy in force,
which nobody could have chosen before that policy was written. It is the nonce that the wallet already chose, so no format changes. The second test failed before this.

Demanding that nonce of every policy would have broken all other clients. This breaks only one that brings a key back on purpose, and the rejection names the nonce to use.
It costs a row for each replaced key, for good. Keys that were replaced under earlier rules aren't known.
