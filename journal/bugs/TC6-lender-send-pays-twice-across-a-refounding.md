# TC6: An interrupted `lender send` pays twice across a refounding

Component: operating and upgrading
Status: fixed
Tests: `an_interrupted_payment_is_judged_by_its_key_and_never_by_another_bridges_request`

## How it showed

An independent test interrupted a payment that had landed, refounded the bridge, and ran the command again. It said that the request had expired unexecuted, and paid again.

## Cause

The command's note held the signed request. A refounded Quay has no nonces, so it proves that no old request was executed. `operator withdraw` was the same.

## Fix

Both keep a [payment key](../payment-keys.md) in the note, and a refounding carries its row over. That also replaced the second request with the same nonce that `withdraw` signed when fees had risen. A note that b1c5baa3 left is finished as before, unless it was signed for another bridge.

Each payment costs one more least fee. A withdrawal that the old bridge accepted is reported as unknown, since it may have been paid or returned. The test has no refounding: it shows that the note is a key, and that another bridge's request is refused. The test was written after the fix, and was not run without it.

The case that first showed it reruns the command twice, since the first rerun used to fail. That one now reports the old payment and ends well, so the second is a new payment, and the unchanged case still counts 6 coins. With one rerun, before or after the expiry, the payee has 3.
