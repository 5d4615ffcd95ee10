# N760: Eight calls at once for transfers' proofs hang, and hold up all of that caller's history

Component: wallet service
Status: fixed
Tests: `an_indexer_answers_many_calls_for_proofs_at_once`

## How it showed

`ferry wallet verify` asked an indexer for 2,500 proofs, eight at a time, and timed out in both of its first runs. So did all of 200 calls that `curl` made at once.

## Cause

A caller has eight places for slow work. Every history route took one, and this route then took a second, to queue for the thread that hashes. Eight calls each held one and waited for another.

## Fix

The route gives up its first place before it asks for the second.
