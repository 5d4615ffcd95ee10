# K56: With the veto at 1, one dishonest operator can freeze the vault

Status: open
Tests: `veto_on_one_cheat_freezes_the_vault`

## How it shows

A trust test shows it, even after that operator's ejection.

## Cause

Keelchain can't tell an honest Veto from a dishonest one.

## What to try

Only the proof system of K46.
