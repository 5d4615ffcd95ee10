-- A program of an earlier version that still has the file open then fails at its next write.
ALTER TABLE account RENAME TO service;

-- Version 2 stopped looking for payouts with no key once it had found none lacking, though a service of
-- version 1 could still make them. Its rows show which of those nonces it knows.
CREATE TEMPORARY VIEW unkeyed AS
    SELECT body ->> 'nonce' AS nonce, state, body ->> '$.payout.height' AS height FROM payouts
    WHERE nonce - (5 << 50) BETWEEN 0 AND (1 << 32) - 1;
INSERT OR IGNORE INTO unused_nonces SELECT nonce FROM unkeyed
WHERE state IN ('failed', 'stopped') AND height IS NULL;
UPDATE service SET unkeyed_end = (SELECT COALESCE(MAX(nonce) + 1, 0) FROM unkeyed)
WHERE unkeyed_end IS NULL;
DROP VIEW unkeyed;

-- How far the feed has counted, as JSON. It is NULL until this version has added to the feed.
ALTER TABLE service ADD COLUMN feed_count TEXT;

CREATE INDEX payouts_beyond_ascii ON payouts (key) WHERE key GLOB '*[^ -~]*';

-- Every refund descriptor that addresses have been made from. New ones come from the highest `rank`.
CREATE TABLE descriptors (
    id INTEGER PRIMARY KEY,
    descriptor TEXT NOT NULL,
    rank INTEGER NOT NULL,
    is_chosen INTEGER NOT NULL,
    holder TEXT,
    -- Key 0 is the wallet's own.
    next_number INTEGER NOT NULL DEFAULT 1
) STRICT;
INSERT INTO descriptors SELECT 1, descriptor, 1, 0, NULL, next_address FROM service
WHERE descriptor IS NOT NULL;
ALTER TABLE service DROP COLUMN descriptor;
ALTER TABLE service DROP COLUMN next_address;

-- A reference has a key of each descriptor, and two if two copies gave it one each.
CREATE TABLE customers (
    descriptor INTEGER NOT NULL,
    number INTEGER NOT NULL,
    reference TEXT NOT NULL,
    terms TEXT NOT NULL UNIQUE,
    PRIMARY KEY (descriptor, number)
) STRICT;
CREATE INDEX customers_by_reference ON customers (reference, descriptor, number);
INSERT INTO customers SELECT 1, number, reference, terms FROM addresses;
DROP TABLE addresses;

-- The feed's deposits that have no reference, which may yet become known.
CREATE TABLE unnamed_deposits (entry INTEGER PRIMARY KEY, terms TEXT NOT NULL) STRICT;

PRAGMA user_version = 3;
