# ST9: A refusal that was for good said to try again

Component: wallet service
Status: fixed
Tests: `only_a_failure_that_can_pass_says_to_try_again`

An independent stress test found it. Past an account's limit, `POST /v1/addresses` answered 503, which callers are told to repeat. The limit was a plain error, and the wallet service takes each of those for an outage.

It has a type of its own now, which gets 422, and the reference states the limit. It costs nothing. The test covers the answer to that error, and not the count that raises it.

The tests were not run without the fix, and the case that showed it has not been rerun.

The first case was later rerun on a release build of da0c9fd5, and passed.
