# K54: With sealed Takes off, bribed miners can steal lots, and small lots at a profit

Component: Rules
Status: fixed
Tests: `a_bribe_over_the_bumps_steals_no_lot_without_the_sequencers_keys`, `no_bridge_is_founded_whose_takes_need_no_seal`

## How it showed

The first reviews listed it, from the project's own documents and journal.
A bribe of 20 coins against its Challenge steals a lot of 100, past three honest operators and a watcher. A bribe of one coin doesn't.
A fee floor above the operators' bumps does the same, and for lots under about 10 coins that pays (derived).

## Cause

Bumps are bounded, and a miner can always be offered more.

## Fix

Only the seal helps, so a genesis with `sealed_takes` off is refused unless it is a devnet's, whose coins are play money. The check is where a genesis becomes a state.
So the ceremony refuses before anything is paid, each founder refuses the deed, and no node starts on a file that was made by hand.

A devnet keeps the setting, as it keeps test keys and cheats, and the theft still works there. Many tests need it: with the seal off, a Challenge that is late costs a lot, which they can see.

## Cost

A released claim always waits if Quay halts before storing its seal, and each Take carries a seal's bytes. That was the default already.

## Review

An independent tester tried it on real processes. `ceremony found` refused the setting before it paid, `ceremony accept` refused a deed that was edited to have it, and neither a sequencer nor an operator started on such a genesis from an earlier build.
Without the check, the first test above fails with its theft.

"Fixed" is true of every bridge that the ceremony can found. The setting is withdrawn, and the attack on it is not beaten. Keeping it for devnets doesn't undo that: the mark is part of the network's id, and shows in every account's address.
Two limits were read and not run. Nothing but that mark keeps real coins off a devnet. And a node that has a checkpoint skips the check, so a bridge that an earlier build founded with the setting could go on, though no release has been published.
