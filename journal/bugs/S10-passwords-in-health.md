# S10: `/health` publishes the password in a URL of `trusted_indexers`

Component: indexer and webhooks
Status: fixed
Tests: `a_failure_names_its_node_without_the_password_in_its_url`

## How it showed

An independent review named an indexer that was down, with a password in its URL. The public reason for `index_incomplete` held that URL.

## Cause

Quay's client named a failing node by its whole URL.

## Fix

It names the scheme, host and port alone.

## Cost

None.

## Review

An independent review read the fix, and found no fault.
