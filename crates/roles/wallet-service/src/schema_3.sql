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

-- The feed's credits whose customer or invoice is unknown, and may yet become known. `terms` is as in
-- `customers`, and `origin` is a deposit's.
CREATE TABLE unnamed_entries (entry INTEGER PRIMARY KEY, terms TEXT, origin TEXT) STRICT;
CREATE INDEX unnamed_entries_by_terms ON unnamed_entries (terms);

-- The deposits that are under way, or that ended lately. Both ledgers can give them again.
CREATE TABLE deposits (
    id TEXT PRIMARY KEY,
    state TEXT NOT NULL,
    reference TEXT,
    invoice TEXT,
    ended_ms INTEGER,
    body TEXT NOT NULL,
    -- A signed Refund, which is sent until it is mined.
    refund TEXT
) STRICT;
CREATE INDEX deposits_by_state ON deposits (state, id);
CREATE INDEX deposits_by_end ON deposits (ended_ms);
CREATE INDEX deposits_by_reference ON deposits (reference, id) WHERE reference IS NOT NULL;
CREATE INDEX deposits_by_invoice ON deposits (invoice) WHERE invoice IS NOT NULL;

-- Two share a key only if two copies were each given other terms for it.
CREATE TABLE invoices (
    number INTEGER PRIMARY KEY,
    key TEXT NOT NULL,
    reference TEXT,
    expiry_s INTEGER NOT NULL,
    state TEXT NOT NULL,
    body TEXT NOT NULL
) STRICT;
CREATE INDEX invoices_by_key ON invoices (key);
CREATE INDEX invoices_by_state ON invoices (state);
CREATE INDEX invoices_by_reference ON invoices (reference) WHERE reference IS NOT NULL;
CREATE INDEX new_invoices_by_expiry ON invoices (expiry_s) WHERE state = 'new';

-- The feed's entries that pay invoices. `is_late` is NULL until Keelchain has been asked.
CREATE TABLE invoice_credits (
    entry INTEGER PRIMARY KEY,
    invoice TEXT NOT NULL,
    keelchain_height INTEGER,
    is_late INTEGER
) STRICT;
CREATE INDEX invoice_credits_by_invoice ON invoice_credits (invoice);
CREATE INDEX untimed_invoice_credits ON invoice_credits (entry) WHERE is_late IS NULL;

-- The Keelchain addresses of invoices that this copy has shown.
CREATE TABLE invoice_addresses (
    script TEXT PRIMARY KEY,
    terms TEXT NOT NULL,
    roster INTEGER NOT NULL,
    invoice TEXT NOT NULL,
    expiry_s INTEGER NOT NULL,
    opened_ms INTEGER NOT NULL
) STRICT;
CREATE INDEX invoice_addresses_by_terms ON invoice_addresses (terms);
CREATE INDEX invoice_addresses_by_expiry ON invoice_addresses (expiry_s);

-- What the webhook has yet to take. Triggers add each event in the transaction of its change,
-- whichever process makes that.
ALTER TABLE service ADD COLUMN has_webhook INTEGER NOT NULL DEFAULT 0;
CREATE TABLE events (
    number INTEGER PRIMARY KEY AUTOINCREMENT,
    kind TEXT NOT NULL,
    body TEXT NOT NULL,
    time_s INTEGER NOT NULL DEFAULT (unixepoch())
) STRICT;
CREATE TRIGGER entry_added AFTER INSERT ON entries
WHEN (SELECT has_webhook FROM service)
BEGIN INSERT INTO events (kind, body) VALUES ('entry', NEW.body); END;
CREATE TRIGGER invoice_changed AFTER UPDATE ON invoices
WHEN (SELECT has_webhook FROM service)
    AND (NEW.state != OLD.state OR NEW.body ->> 'received' != OLD.body ->> 'received')
BEGIN INSERT INTO events (kind, body) VALUES ('invoice', NEW.body); END;
CREATE TRIGGER deposit_added AFTER INSERT ON deposits
WHEN (SELECT has_webhook FROM service)
BEGIN INSERT INTO events (kind, body) VALUES ('deposit', NEW.body -> 'deposit'); END;
CREATE TRIGGER deposit_changed AFTER UPDATE ON deposits
WHEN (SELECT has_webhook FROM service) AND NEW.state != OLD.state
BEGIN INSERT INTO events (kind, body) VALUES ('deposit', NEW.body -> 'deposit'); END;
CREATE TRIGGER payout_changed AFTER UPDATE ON payouts
WHEN (SELECT has_webhook FROM service) AND NEW.state != 'pending'
    AND (NEW.state != OLD.state
        OR NEW.body ->> '$.payout.overdue' > COALESCE(OLD.body ->> '$.payout.overdue', 0))
BEGIN INSERT INTO events (kind, body) VALUES ('payout', NEW.body -> 'payout'); END;

PRAGMA user_version = 3;
