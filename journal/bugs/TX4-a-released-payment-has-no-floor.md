# TX4: A payment from b1c5baa3's file gets a floor only from `status`

Component: wallet
Status: fixed
Tests: `a_payment_from_a_released_file_gets_its_floor_from_any_command_that_sees_it`

An independent test of [TT2](TT2-a-foreign-chain-raises-the-floor.md)'s fix, which caused it, bumped such a payment and made another. With a node that was behind, `cancel` then forgot the first, though it was mined. It showed 2 times of 2.

**Cause.** Every command had raised the wallet's one floor. Only `status` raised the floors of kept payments, and a released file has none.

**Fix.** The function that reads the standings of the open payments raises and saves their floors. `status`, `bump`, `cancel`, a new payment and a repeated `--id` all use it. The test was seen to fail, at its `bump`. The first case passes. An independent test then reran it, tried plain use around it, and broke nothing. By reading, the extra save can fail a repeat on a full disk.

**Cost.** Those commands ask for the tip and save the file once more. `bump` and `cancel` with a txid read every open payment.
