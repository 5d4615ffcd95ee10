# W2: The examples sign the amount that a node's quote gives

Component: TypeScript client
Status: fixed
Tests: `the guide's withdrawal pays what was asked, whatever a quote says`, `a lie in any one field is caught, or changes only what is a node's word`, `an indexer can't give a payment twice, page for ever, or give words for an amount`

## How it showed

In an independent review one sequencer changed a quote's `amount`, and a program written as the guide showed withdrew nearly four times what it meant to.

## Cause

Quotes and limits were returned as they came, and both examples passed `quote.amount` to `withdraw`.

## Fix

`answers.ts` builds quotes and limits anew from checked whole numbers and flags. A quote for another amount is a lie, so the next node is asked. Whatever the network file settles is taken from there. The examples sign the caller's amount.

An indexer's history had the same gap. The fields that it sends are checked for type, and `payments` takes only pages that go forward from the cursor. It used to yield a repeated payment twice.

## Cost

A field that is added to a quote must be added to `answers.ts` too. A history item that lacks a field is not caught, and the web app's overview of the bridge is bounded in size but not checked for type. Neither is proven, or leads to a signature.

## Review

An independent review read the checks of quotes, limits and histories against the types that the nodes send. It found no honest answer that they refuse, and no way from a quote to an amount or a payee.
A stranger's indexer can still list one transfer under two cursors, so each `request` must be credited once, as [the guide](../../docs/guides/history.md) says. A withdrawal's `request_fee` in a history is not checked for type. No existing test was changed.
