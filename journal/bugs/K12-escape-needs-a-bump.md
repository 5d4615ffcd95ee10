# K12: Above 40 times normal fees no Escape started, since no command bumped its transactions

Component: wallet
Status: fixed
Tests: `a_user_who_names_a_fee_rate_takes_either_timeout_path_at_any_fees`

## How it showed

The first reviews found it by reasoning, and got an Escape through with a bump by hand.

## Cause

Quay's stake branches, its claim and the Escape have fixed fees. They have anchors, but only members can gather a seal, so a user had no parent to bump if the mempool refused it.

## Fix

Each sequencer lists what it last sealed and sent, at `/v1/binary/sealed`. `ferry wallet reclaim --fee-rate` asks them all after each block, and sends the next transaction with a child, as a package.
It pays only for a txid that a proven row names, or an ancestor of one, and only for as many lots as its own withdrawals need. A relay passes on `submitpackage` for two transactions.
This fix first brought [N114](N114-padded-witness-burns-coins.md), [N116](N116-cheap-child-stops-bumps.md) and [N118](N118-bumper-keeps-spent-lots.md).

## Cost

The command must keep running, or be run again for each transaction. It needs the wallet's own Keelchain key and a sequencer in the network file. The TypeScript client and the web wallet can't bump.
The escape payout has no anchor: it is paid from its users' fees ([H11](H11-lone-small-escape.md)).

## Review

An independent tester ran `reclaim --fee-rate` on real processes with every operator dead at 60 times normal fees, and it carried an Escape through for about 0.05 coin. But one cheating sequencer that padded the witness of a listed transaction made the wallet give 9.5 of its 10 coins to miners, since the txid that it checks leaves the size unproven. A stranger's large, cheap child on the anchor also stopped the command for 25 blocks, at no cost and with no message.
