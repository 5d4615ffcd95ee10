# N97: Two `wallet.pay` calls that are under way together both succeed, and one payment is made

Component: TypeScript client
Status: fixed
Tests: `payments that are under way together spend different coins`

## How it showed

An independent tester found it, on real processes. Two equal payments returned one outpoint. Of two unequal ones, the second replaced the first by RBF, and the first payee got nothing.

## Cause

Each call chose the largest coin that Keelchain showed as free, before either had sent anything.

## Fix

A program's `pay` and `broadcast` calls for one key run in turn, even from different `Wallet`s. So each chooses its coins after the node has the one before.

## Cost

A payment waits for those before it, each up to the client's timeout. Two programs or browser tabs with one key are not ordered, and nor is the choice of coins for PSBTs that are exported before either is sent.

## Review

An independent tester reran the case on real processes, and every payment that returned was mined. That also held for two wallets that paid together while half of their sends or answers were lost.
