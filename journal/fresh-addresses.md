# Fresh addresses, and several accounts

## The problem

A wallet had one Keelchain address and one Quay account. Whoever paid it, or was paid by it, could read all its coins on Keelchain. An invoice's Keelchain half also needs an address of its own, or nothing tells whose payment has come.

Every Bitcoin wallet derives a new address each time, and a restore stops after a gap of 20 unused ones. That needs an index of each script's past. Our wallets ask a plain node or a relay, and those list only unspent coins, so a run of spent addresses looks like a gap.
A wallet that has made 25 payments has 24 empty change addresses before its one coin.

## Options

All reasoned, but for the last.

| how a restore finds the coins | why not |
| --- | --- |
| A gap limit over unspent coins | It loses the coin above. |
| An index of every script's history, in relays | It grows for good, and a wallet with its own node would lack it. |
| Keep the cursor on Quay | A payment on Keelchain would cost a Quay fee, and wait for Quay. Coins must be found while Quay is halted. |
| Use only the lowest empty address | A payer sees it paid again at once, which is the problem. |
| **500 addresses on each chain, and every look covers them all** | Chosen. Both chains fit in one scan of a node. |

Accounts have the same flaw, since Quay deletes an empty account. So there are ten, and a search looks at all ten.

## The design

- Paths are BIP 86's, so another wallet with the words sees the same coins, if its gap limit allows.
- The first address stays special. Its key refunds deposits, which Quay shows to everyone, so it takes the wallet's own withdrawals and refunds, and is never given out as fresh. Earlier releases used only that one, so old wallets need no migration.
- After 500, a chain goes round again, and skips addresses that hold coins or that an open invoice names. The wallet says that the address is an old one.
- A fee bump or a cancellation keeps its payment's change address, so two versions link nothing more.
- An outside signer with a descriptor of one chain gets its change on that chain, since the device may know no other.
- The TypeScript client caches the scripts, since a browser takes seconds to derive them. It derives anew any address that it gives out or pays, so damaged storage can hide a coin until it is cleared, but can't redirect one.

## What it costs, and what it leaves

- A whole look sends 80 kB. TypeScript makes one a minute, and between those looks only at the addresses in use and the next 20.
- A stream follows 16 of the wallet's scripts, so it follows deposit addresses under 23 rosters, where it followed 38.
- The node that a wallet asks sees all its addresses, and a payment that spends several coins links them.
- Two copies of a wallet can give out the same address before either is paid.
- A wallet service's customers have refund keys on the same receiving chain, and Quay shows those. So a wallet that a service uses gains no privacy from fresh addresses.
- Quay's blocks stay public. Accounts keep activities apart only until coins move between them.
