# N195: `operator drain` reports coins as sent that Keelchain can still drop

Status: open
Tests: `what_drain_reports_as_sent_outlasts_a_restart_of_keelchain`

## How it showed

A search for siblings of [N194](N194-dropped-profit.md). If Keelchain restarts before the next block, the coins stay with the old key. Another `drain` moves them, but an owner who has destroyed the key has lost them.

## Cause

The command ends once the mempool has its transactions. It now tells the owner to keep the key and drain again, which is no fix. By reading, `operator cash` ends in the same way.

## What to try

Nothing has been tried. Wait until the transactions are buried, as `send` does, and drain afresh if one is dropped. A leaving operator's node may spend the same coins meanwhile, which must not fail the command.
