# K28: Each cheating operator can hold a lot for a week, and with it a leaver's bond or a replacement

Status: open
Tests: none yet

## How it shows

Reasoned. Failed migrations can also leave little time for claims.

## Cause

A lapsed lot can be reserved again at once.

## What to try

Send it to migration first.
