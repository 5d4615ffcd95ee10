# ST7: `ferry web` drops a stream's cursor

Component: web app
Status: fixed
Tests: `a_gateway_passes_on_the_cursor_of_a_stream_that_resumes`, `a_gateway_says_that_its_nodes_are_busy_and_for_how_long`

## How it showed

An independent test resumed a wallet's stream through `ferry web` with `Last-Event-ID`, and got neither the payment that it had missed nor a `gap`.

## Cause

The gateway passed on no header. It also turned a 429 into a 503.

## Fix

It passes on that header, and gives back a 429 with its `Retry-After` if no node does better. The tests were seen to fail without the fix, and the first case, run again on real processes, passes.

## Cost

None.
