# UB1: The wallet service exits if it is started while Quay is down

Component: Wallet service
Status: fixed
Tests: `a_service_that_is_started_while_quay_is_down_waits_for_it`

[The last check of the promises](../runs/promise-check-2027-01-r.md) started the service while Quay stayed down for over 30 s. It exited with 1, saying that it can't reach Quay, and its pending payouts waited for another start. Nothing was lost.
It showed 2 times of 2, and its control passed. It didn't show when the nodes were only paused, which was not traced.

`Place::open` needed an answer from Quay, and the service called it before it listened.

## Fix

If its first try finds Quay down, the service listens, answers 503 with that problem, and tries again each second. Any other refusal still ends it.
