# TV5: TypeScript's second `MayHaveLandedError` names no request

Component: TypeScript client
Status: fixed
Tests: `every error about a payment in doubt names each request that may have made it`

An independent test interrupted a program twice during a withdrawal with no key. The next error had no `request`, so the guide's search found nothing, and the program withdrew again. It showed 2 times of 2.

**Cause.** The record of a doubt didn't keep the request's id. And one id is too few where several tries share a nonce.

**Fix.** The record keeps it, and both errors list every try in `requests`. A doubt that an older client stored has none, and the guide says to go by the payee then.

The test was seen to fail, and the first case passes. Its script was run again at 40797c81, when others tested these fixes, and passed. No further attack is on record.
