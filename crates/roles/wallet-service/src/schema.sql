-- Each `body` is JSON. The other columns repeat the fields that rows are found by.

CREATE TABLE account (
    network TEXT NOT NULL,
    account TEXT NOT NULL,
    next_nonce INTEGER NOT NULL DEFAULT 0,
    descriptor TEXT,
    -- The descriptor's key 0 is the wallet's own.
    next_address INTEGER NOT NULL DEFAULT 1,
    handovers TEXT NOT NULL DEFAULT '[]'
) STRICT;

CREATE TABLE payouts (
    number INTEGER PRIMARY KEY,
    key TEXT NOT NULL UNIQUE,
    state TEXT NOT NULL,
    request TEXT,
    body TEXT NOT NULL
) STRICT;
CREATE INDEX payouts_by_state ON payouts (state);
CREATE INDEX payouts_by_request ON payouts (request) WHERE request IS NOT NULL;

-- Of payouts that failed before any block held them. Only another database can spend one.
CREATE TABLE unused_nonces (nonce INTEGER PRIMARY KEY) STRICT;

CREATE TABLE addresses (
    number INTEGER PRIMARY KEY,
    reference TEXT NOT NULL UNIQUE,
    terms TEXT NOT NULL UNIQUE
) STRICT;

CREATE TABLE entries (
    number INTEGER PRIMARY KEY,
    time_ms INTEGER NOT NULL,
    cause TEXT NOT NULL,
    id TEXT,
    request TEXT,
    reference TEXT,
    body TEXT NOT NULL,
    -- A true proof can be shown twice, and must count once.
    UNIQUE (cause, id)
) STRICT;
CREATE INDEX entries_by_time ON entries (time_ms);
CREATE INDEX entries_by_request ON entries (request) WHERE request IS NOT NULL;
CREATE INDEX entries_by_reference ON entries (reference) WHERE reference IS NOT NULL;

CREATE TABLE checkpoints (
    height INTEGER PRIMARY KEY,
    time_ms INTEGER NOT NULL,
    body TEXT NOT NULL
) STRICT;
CREATE INDEX checkpoints_by_time ON checkpoints (time_ms);

PRAGMA user_version = 1;
