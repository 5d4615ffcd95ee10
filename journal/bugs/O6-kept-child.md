# O6: A CPFP child that a stranger kept can get an honest operator barred for 24 blocks

Component: operator
Status: fixed
Tests: `a_child_that_a_stranger_kept_gets_no_operator_barred`

## How it showed

The first reviews kept the child that an operator had signed for a dear Release, and sent it once its input funded a Payout. Quay barred the operator, and the withdrawal went unpaid.

## Cause

A Release that the bump reserve pays for leaves change that is large enough to count as float, though a signed child may spend it.

## Fix

Quay sets such change aside when it approves the Release. The operator couldn't ask for that later, since it signs a child just when Quay doesn't answer.
Once the Release is mined, the operator pays the coin to itself, as it does any that is set aside, and that ends the child.
A Merge's and a Cash's children spend only change of fee-reserve size, which never funds a Payout.

## Cost

One more small payment after a Release from the bump reserve, and about 2 coins that can't be fronted for a block.

## Changed tests

The test waited for the change to be spent in the mempool, and then required Keelchain to take the child. The operator now spends the change before the withdrawal comes.
So the wait also ends if that spend is mined, and Keelchain may refuse the child in that case alone. The assertion is the same.

## Review

An independent tester only read the change, and found no way round it. The test's last assertion is the same, and Keelchain may refuse the child only once its input's spend is mined. Whether many dear Releases can push another coin off the list of 512 that are set aside was not tried.
