# TJ4: A displaced key can never be paid

Component: TypeScript client
Status: fixed
Tests: none of its own, since [payments on Keelchain take no key](../keelchain-keys.md#taking-the-keys-off)

## How it showed

An independent test of [keys on Keelchain](../keelchain-keys.md) found it. Another program spent a dropped try's coin, and then the change. The same call was refused for good.

## Cause

It looked for a coin to conflict with a try whose rival was buried already.

## Fix

Such a try needs no conflict. The test was seen to fail without the fix. The case that first showed it passes.
