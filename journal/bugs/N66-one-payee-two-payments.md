# N66: The TypeScript wallet can pay twice when payments to one payee are under way together

Component: TypeScript client
Status: fixed
Tests: `of two rejected payments to one payee, each is tried again under its own nonce`, `a second try keeps its nonce though another payment to that payee has taken it too`, `a payment whose amount was mended still takes the rejected one's nonce`

## How it showed

A review of [W1](W1-two-rejections.md)'s fix sent 5 and 7 to one payee together, and had both rejected. The second try of 7 landed, and so did a node's kept copy of its first: the payee got 7 and 7.
Also, a second try got a new nonce if another payment to that payee had just taken its old one. When that one was rejected, both tries could land.

## Cause

A rejection noted its payee alone, so a second try could take another payment's nonce and leave its own open.

## Fix

A rejection also notes the amount and the memo. A payment takes the nonce of an equal one first, unless an equal one is using it. The third test passed before, and guards the case that still goes by payee.

## Cost

Two payments that are under way may now share a nonce. One of them then fails, and its payee is blocked until `dismiss`.
If several payments to one payee were rejected under different nonces, and one is tried again with a new amount, nothing says which it replaces. It takes the oldest nonce.

## Review

An independent review traced equal, unequal and mended payments through the fix by reading, and found no new way to pay twice.
In the last case under Cost, the first try of the mended payment can still land beside it, until another payment takes that nonce.
