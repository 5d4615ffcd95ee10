# U24: A request that a full queue refused was not told when to try again

Component: API and Rust client
Status: fixed
Tests: `a_node_with_no_room_says_when_to_try_again`

[A check of the promises](../runs/promise-check-2027-01-k.md) saw openings get 429 with no `Retry-After`. Only the budget of work's refusal set it.

The one place that turns an error into a 429 now adds it, and so does the limiter. It says one second unless the budget of work knows better. It costs nothing.

The tests were not run without the fix, and the case that showed it has not been rerun.
