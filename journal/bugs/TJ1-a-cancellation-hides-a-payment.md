# TJ1: The cancellation of one try hides another's payment

Component: TypeScript client
Status: fixed
Tests: none of its own, since [payments on Keelchain take no key](../keelchain-keys.md#taking-the-keys-off)

## How it showed

An independent test of [keys on Keelchain](../keelchain-keys.md) found it. One copy paid an id whose first try had been dropped, and the other cancelled that try. Every copy then called the id closed, and another id paid twice.

## Cause

The first marker was believed, on the guess that all tries of a key conflict.

## Fix

A marked payment counts before any marked cancellation. The TypeScript test was seen to fail without the fix, and the other was written with it. The case that first showed it passes.
