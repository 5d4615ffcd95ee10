# A1: The seal's arithmetic uses a library that has a timing advisory

Component: signing
Status: open
Tests: `no_crypto_bigint_has_the_timing_advisory` (expected to fail). It shows the dependency, as no leak is known

An independent check of our dependencies found `crypto-bigint` 0.5.5 under RUSTSEC-2026-0387. Some of its operations can compile to branches on secrets, depending on the compiler and the processor. The cure is in 0.7.6.

## Whether secrets reach it

They do. FROST's key shares and nonces are `k256` 0.13 scalars, whose addition, subtraction, negation and reduction are that library's. `k256`'s scalars use none of its division, zero counting or Montgomery forms. Nothing else of ours uses 0.5.5.

## Whether they leak

We marked a scalar as undefined for Valgrind's memcheck, which then reports each branch or address that depends on it. That was a small program with `k256` 0.13.4, Rust 1.95 and our release profile, on x86-64.

| on a secret | reports |
| --- | --- |
| Adding, subtracting, multiplying, inverting, encoding and decoding, hashing to a scalar, and the sum that makes a share | None |
| Negating | One: whether it is zero |
| Multiplying the generator | Two, both that same test, of the scalar's halves |
| The control, `invert_vartime` | 1,164 |

A random secret, or a half of one, is zero with a chance of about 2⁻¹²⁸ or less, so that branch always goes one way. In release b1c5baa3's `ferryd`, the scalars' `add` and `sub` have no conditional jump, and `neg` has that one.
So we know of no leak in that build. We did not check ARM, the `production` profile, or the copies that are inlined into FROST's own code.

## Why it is open

`frost-secp256k1-tr` 3.0.0 is the newest, and needs `k256` 0.13, which needs 0.5. No 0.5 has the cure. The other ways off are to fork the library or to write the ciphersuite ourselves, and either is a greater risk than this.
The registry was asked again on 2027-01-09: 3.0.0, `k256` 0.13.4 and `crypto-bigint` 0.5.5 are still the last of their lines.

We also looked for another library that could keep the stored keys. `k256` 0.14 has the cure, but FROST's ciphersuite can't use it. `schnorr_fun` 0.13 has a FROST for BIP 340 with no `crypto-bigint`.
But its authors call it experimental, and its curve library little reviewed and not for production. It has no repair of shares, and another DKG, so we would have to write the code that reads a stored key's transcript. We didn't port to it.

Upgrade as soon as FROST moves to `k256` 0.14, and until then repeat the check for each new compiler.

## Where it stands

No fix has been tried. It waits for a release of FROST, since we judge each other way the greater risk.
