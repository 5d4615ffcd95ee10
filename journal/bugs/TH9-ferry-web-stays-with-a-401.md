# TH9: `ferry web` stayed with a node whose proxy answered 401

Component: web app
Status: fixed
Tests: `nor_is_a_proxys_refusal_or_redirection`

An independent test had the first of `quay_urls` answer 401. Every call under `/v1/` got that, with all the other nodes up.

The gateway moved on only for 429, 5xx and a stranger's 404. A node asks for no login and redirects nobody, so 401, 403, 407 and 3xx now count as no answer too.

The test was seen to fail without the fix. The first case was rerun on a development build, and passed.
