# TV7: `--id 00101` and then `--id 101` can pay twice on Keelchain

Component: wallet
Status: fixed
Tests: `an_id_with_no_leading_zeros_finishes_the_payment_that_had_them`

An independent test interrupted a deposit, lost the mempool, and ran it again without the zeros. That spent another coin, and both tries were minted. It showed 3 times of 3.

**Cause.** The ledgers' key drops leading zeros, and the wallet's file didn't. So the file kept the first try's coin for what it took to be another id.

**Fix.** The file uses the key's spelling too. An id that it already has as typed, as b1c5baa3 kept them, is still found by that spelling, and only by that.

The test was seen to fail, and the first case passes. An independent test only read the fix. By that reading, an id `007` that b1c5baa3 paid is paid again as `7`.
