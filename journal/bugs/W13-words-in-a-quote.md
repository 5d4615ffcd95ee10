# W13: A node's quote can put words on the page that confirms a withdrawal

Component: web app
Status: fixed
Tests: `a node's quote can't put words on the page that confirms a withdrawal`

## How it showed

An independent review sent a sentence as a quote's `reclaim_blocks`, and the page showed it as its own.

## Cause

Quotes were not checked for type.

## Fix

That of [W2](W2-quoted-amount.md). The function that writes a count also no longer passes text through.

## Cost

None.

## Review

An independent review looked for other words of a node's on the wallet's page. It found only a rejection's reason, which is cut short and marked as the node's. A crossing's `reason` is not shown. No existing test was changed.
