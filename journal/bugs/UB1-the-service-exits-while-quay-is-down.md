# UB1: The wallet service exits if it is started while Quay is down

Status: open
Tests: none

[The last check of the promises](../runs/promise-check-2027-01-r.md) started the service while Quay stayed down for over 30 s. It exited with 1, saying that it can't reach Quay, and its pending payouts waited for another start. Nothing was lost.
It showed 2 times of 2, and its control passed. It didn't show when the nodes were only paused, which was not traced.

`Place::open` needs an answer from Quay, and the service calls it before it listens. A fix was not reached, and neither was a test.
