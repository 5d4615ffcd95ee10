# K42: A quote's warning that nobody pays can be missing or false

Status: open
Tests: none yet

## How it shows

Reasoned. The first user of an idle, dead bridge gets none, the first after its return gets a false one, and one cheat can hide it.

## Cause

It goes by blocks since the last Payout.

## What to try

Go by the oldest unpaid withdrawal, and by when operators were last heard.
