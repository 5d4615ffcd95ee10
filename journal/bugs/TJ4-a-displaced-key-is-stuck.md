# TJ4: A displaced key can never be paid

Status: fixed
Tests: `a displaced key pays once its rival is buried, and can still be quoted then`

## How it showed

An independent test of [keys on Keelchain](../keelchain-keys.md) found it. Another program spent a dropped try's coin, and then the change. The same call was refused for good.

## Cause

It looked for a coin to conflict with a try whose rival was buried already.

## Fix

Such a try needs no conflict. The test was seen to fail without the fix. The case that first showed it passes.
