# K78: Some tests pass only while a flaw stands

Status: open
Tests: none yet

## How it shows

They assert the thefts and freezes of K25, K46, K51, K52, K54, K56 and K63.

## Cause

They were written to show the trust table's rows.

## What to try

Turn each round with its fix.
