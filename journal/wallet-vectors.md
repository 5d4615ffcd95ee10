# One set of vectors for what users give a wallet

## The problem

Each wallet read words, links, descriptors and PSBTs by its own libraries' habits. The browser took capitals and the command line didn't; the command line took any single-key descriptor and the browser two forms.
Of the cases now in `testing/wallet-vectors.json`, bb0feab3's command line got 10 of 25 words wrong, two of them by [opening another wallet](bugs/N330-half-the-words.md), and 15 of 51 links, two of them by paying a key that is off the curve.

## The choice

One JSON file of 130 cases, whose results come from embit, which neither wallet uses. A refusal has a cause, so that the messages agree too. Having Rust write the vectors, as it does for Quay's rows, would have made its own habits the rule.

| input | rule | why |
| --- | --- | --- |
| Words | Runs of letters are words. If any has a number, all must, and the numbers give the order. | Dropping numbers is the obvious way. But a card in two columns then reads 1, 7, 2, 8, and opens another wallet one time in 16. |
| Words on a terminal | Two empty lines end them. | One would cut a pasted 24 in half at its blank line, and hand the rest to the next prompt. |
| Links | BIP 321: keys in any case, `bcrt=` for the address, no `req-`, one amount. | The `bip21` crate refused six good cases, let `REQ-` pass, and needed two guards around it. Splitting a query and `percent-encoding` take as many lines. |
| PSBTs | Every signature is run through `miniscript`'s interpreter, finalized or not, and must cover the whole transaction. | A finalized input went unchecked, and `SIGHASH_NONE` lets anyone change what was reviewed. |
| Version 2 PSBTs | Rewritten as version 0, in 90 lines. | `psbt-v2` 0.3.0 has no conversion to the type that `miniscript` 13 finalizes. By its source it also takes a missing sequence for 0, where BIP 370 says 0xffffffff, and allocates by an unchecked count. |

## Limits

The only copy of BIP 321 at hand was its first draft, which repeats BIP 21. The rules on case, repeated keys, `pop` and an empty path are from memory of the later text, and were not checked against it.
There is no BIP 39 passphrase, and only the English list.
