# N90: While a lot is stuck, light traffic leaves every operator saving for it, and none is repaid

Component: operator
Status: fixed
Tests: `light_traffic_worth_one_stuck_lot_gets_it_claimed`, `a_lost_sequencer_is_replaced_under_load`

## How it showed

CI found it. `lost-sequencer` failed at 3c02c49e with no claim repaid, though its three live operators were owed 1,289 coins and lots of 500 were stuck. It failed again in 1 of 22 repeats.
Most of the others passed on small lots that happened to be claimed before the replacement.

## Cause

Operators save their credit for a stuck lot, and claim no other meanwhile. With light traffic a turn at paying lasted one block, so the credit was spread evenly, and nobody reached a lot.
Forty operators could be owed nearly 20,000 coins before the first was claimed (derived), and a leaver's bond or a replacement waited as long.

## Fix

While a stuck lot awaits the operator whose turn it is, the turn lasts until it has been given a full lot. It still ends if the operator passes, or is suspended or barred.
The scenario is unchanged. It then passed 12 runs of 12 on a busy machine, each with two claims or more, and at least one that was not early.

Letting operators stop saving when traffic stops was rejected: a quiet bridge would then never claim a stuck lot.

## Cost

It changes Quay's rules. While lots are stuck, a silent operator that isn't suspended delays up to 500 coins of withdrawals in a row by one block each, where it delayed one block's.
Its share of all withdrawals is the same.

## Review

An independent tester read the change and ran `lost-sequencer` once on a new seed, which passed. The old code failed that too seldom for one run to prove the fix.
