# N98: The web wallet lets a Keelchain payment that ended on another page be made again unawares

Component: TypeScript client
Status: fixed
Tests: `a payment that an abandoned wallet made is not made again unawares`

## How it showed

An independent tester found it, in a browser. The answer to a payment was slow, and arrived while its user was on the **Bridge** page. Back at the wallet, the same payment was made again with no warning.

## Cause

[N64](N64-another-page.md)'s fix covered only Quay's requests. An abandoned wallet still forgot a Keelchain payment once the node had taken it.

## Fix

An abandoned wallet forgets nothing: neither such a payment, nor a doubt whose `MayHaveLandedError` is dismissed by a form that has gone. The next payment to that address is stopped with a warning, as after a reload.

## Cost

One warning before the next payment to that address, even if it is meant. Until then the page says nothing of the payment but its new balance.

## Review

An independent tester reran the case in a browser: the second payment was stopped with a warning. It only read the paths for locking the wallet and for an outside signer.
