# N412: An indexer can change a proven payment's kind, or the spelling of its sender

Component: TypeScript client
Status: fixed
Tests: `no indexer can change the kind of another's payment, or how its sender is spelt`

## How it showed

An independent review put a proxy in front of a devnet's indexer. With `from` in capitals, or another `kind`, `history.payments` yielded the altered item, even beside an honest indexer. A shop that matches senders as text would not find its customer.

## Cause

A request's id covers the sender's key, and an account can be written in either case.

## Fix

A transfer is proven only with its own kind, and its sender in small letters.
