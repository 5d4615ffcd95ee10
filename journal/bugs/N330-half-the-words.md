# N330: `restore` opens another wallet from words on two lines

Component: wallet
Status: fixed
Tests: `words_restore_the_right_wallet_or_name_the_cause`

## How it showed

An independent review gave it 24 words on two lines, and got an empty wallet with no warning. Capitals, numbers and one word a line were refused, and the first word was called "word 0".

## Cause

It read one line, and the first 12 of 24 words have a good checksum one time in 16.

## Fix

It reads all of its input, by [rules that both wallets share](../wallet-vectors.md).
