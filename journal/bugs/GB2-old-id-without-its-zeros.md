# GB2: An id that b1c5baa3 paid as `007` is paid again as `7`

Component: Wallet
Status: fixed
Tests: `a_number_that_a_wallets_file_has_with_leading_zeros_is_not_paid_without_them`

## How it showed

A review suspected it, and the test confirmed it for `--id`. The service and `pay-batch` dropped leading zeros in that release already.

## Cause

That release kept the hash of an id as it was typed, and gave Quay no key. The next looked only for the id as typed now, and for it with no zeros.

## Fix

The wallet looks for the number under every count of leading zeros, up to 200.
