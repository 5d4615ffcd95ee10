# N93: Two programs that share a key are both told that a payment landed, and one is made

Component: storage and syncing
Status: fixed
Tests: `programs_that_share_a_key_each_get_every_payment_made`, "two wallets that start together never sign with the same nonce"

## How it showed

An independent tester found it. Two TypeScript wallets for one account, made together, each sent a shop the same amount 1,500 times. All 3,000 calls were confirmed, and the shop had 1,695.

## Cause

Each counts up from the clock at its start, so the older reaches the younger's numbers. An equal payment under an equal nonce was the same request, and nodes gave its first outcome again.

## Fix

A request has a `salt` that its id covers, and each wallet and client's signer draws its own. The second payment is then rejected for its nonce, and its signer [moves on](N92-kept-signer-loses-its-nonces.md).
A salt of 0 leaves the id as it was, so a program that picks its own nonces still signs the same request twice.
The tester's script then had 2,138 payments confirmed, and the shop had 2,138. The other 862 calls failed, since the script never dismisses the doubt that the collision left.

Random starting points were rejected. Nonces must grow with time, or a new signer would start in a closed gap, and TypeScript's 53 bits then leave too few for chance.

## Cost

It changes the format of requests and blocks: 1 byte more for each request, or 5 with a salt. Wallets that collide still get a rejection, and then pay that payee only once their user has dismissed it. Two signers draw the same salt once in 2³² pairs.

## Review

An independent tester reran the case, and the shop had exactly the 1,569 payments that were confirmed. So it was with 1,090 from three wallets whose requests and answers were often lost. It found new harm: `history.prove` leaves the salt out, and so throws `ProofError` for every honest transfer that a wallet has salted.

## Since then

No gap is ever closed now that [requests expire](../expiry.md), so nonces needn't grow with time. Signers start at random, and the salt is gone. Wallets that start together no longer lose calls to collisions.
