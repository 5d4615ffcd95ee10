# N109: The web wallet's notice of what can be taken back counts only the newest 20 withdrawals

Component: web app
Status: fixed
Tests: `every open withdrawal is read, however many newer ones there are`, `a page names the next withdrawal that is in the state, past those in the archive`

## How it showed

An independent tester found it, in a browser. Of 25 withdrawals that had timed out the notice counted 20, and it went away once those were reclaimed.

## Cause

The notice summed the pages that were on show.

## Fix

A page of withdrawals has a `state_cursor`, which its proof yields: the next older one that is in Quay's state. The wallet follows that to the end, past the archive, and lists every open withdrawal.

## Cost

Each refresh takes one more read for every 100 older withdrawals that are in the state.

## Review

An independent tester reran the case in a browser. The notice counted all 25 withdrawals, and the last 5 once 20 were reclaimed.
