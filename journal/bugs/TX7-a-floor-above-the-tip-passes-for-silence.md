# TX7: A repeated `--id` is called paid while Quay is below the wallet's floor

Component: wallet
Status: fixed
Tests: `an_id_is_not_called_paid_while_every_node_answers_from_below_the_wallets_floor`

An independent test of [TW2](TW2-a-lost-id-is-called-paid.md)'s fix restored an older backup, so that Quay was at height 51 and the wallet's floor at 202. The repeat waited 30 seconds, printed "Sent", and had exit status 0. It showed 2 times of 2.

**Cause.** Every error in reading the key counted as Quay giving no answer, when the confirmation stands.

**Fix.** It stands only if no node that is ready answers. Any other error fails the command, which sends nothing. The test raises the floor in the file, and was seen to fail. The first case passes. An independent test then reran it. By its reading, nodes that answer but aren't ready count as silent, so a repeat still prints its first result while restored sequencers wait for consent.

**Cost.** While the only nodes that answer are behind the wallet, a repeat fails after half a minute, though the payment was made.
