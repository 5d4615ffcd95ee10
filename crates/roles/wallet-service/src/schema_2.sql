-- Quay keeps the keys of payouts from this version on.

-- The first nonce after those of the payouts with no key that this database has. It is NULL once Quay
-- has shown that there are no others, and `unused_nonces` is then empty.
ALTER TABLE account ADD COLUMN unkeyed_end INTEGER;
UPDATE account SET unkeyed_end = next_nonce;

-- A program of version 1 that still has the file open then fails at its next write, and takes no order.
ALTER TABLE account RENAME COLUMN next_nonce TO next_keyed_nonce;

-- Version 1 tried a file's failed row again. Where calls are used too, one may have been told `failed`.
UPDATE payouts SET state = 'stopped', body = json_set(body, '$.payout.state', 'stopped')
WHERE state = 'failed' AND NOT body ->> 'is_cancelled'
    AND NOT EXISTS (SELECT 1 FROM payouts WHERE body ->> 'origin' = 'api');

PRAGMA user_version = 2;
