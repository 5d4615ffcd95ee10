-- Quay keeps the keys of payouts from this version on.

-- The first nonce after those of the payouts with no key that this database has. It is NULL once Quay
-- has shown that there are no others, and `unused_nonces` is then empty.
ALTER TABLE account ADD COLUMN unkeyed_end INTEGER;
UPDATE account SET unkeyed_end = next_nonce;

PRAGMA user_version = 2;
