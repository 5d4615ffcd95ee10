-- For each block that has a transfer: all of its outcomes, and the headers that certify them.
CREATE TABLE proofs (
    height INTEGER PRIMARY KEY,
    body BYTEA NOT NULL
);

-- The header of each block whose proof, if it has one, is still to be packed.
CREATE TABLE headers (
    height INTEGER PRIMARY KEY,
    body BYTEA NOT NULL
);

-- The proofs of some consecutive blocks, compressed, with fewer certificates.
CREATE TABLE proof_packs (
    last_height INTEGER PRIMARY KEY,
    body BYTEA NOT NULL
);

-- Consecutive entries, compressed. `outline` lists their positions, should `body` be damaged.
CREATE TABLE packs (
    number INTEGER PRIMARY KEY,
    last_position BIGINT NOT NULL,
    outline BYTEA NOT NULL,
    body BYTEA NOT NULL
);
CREATE INDEX packs_by_position ON packs (last_position);

-- Their inverted index, twice. It leads to packs, by shorter keys than those of `terms`.
CREATE TABLE pack_terms (
    term BIGINT NOT NULL,
    pack BIGINT NOT NULL,
    PRIMARY KEY (term, pack)
) WITHOUT ROWID;
CREATE TABLE pack_terms_copy (
    term BIGINT NOT NULL,
    pack BIGINT NOT NULL,
    PRIMARY KEY (term, pack)
) WITHOUT ROWID;

-- One row: how many packs there are and the last position that they cover, each with a checksum.
CREATE TABLE packed (
    packs BIGINT NOT NULL,
    sealed_packs BYTEA,
    position BIGINT NOT NULL,
    sealed_position BYTEA
);
INSERT INTO packed (packs, position) VALUES (0, 0);

-- It has a row while some entries, all at or below that position, are still as schema 5 wrote them.
CREATE TABLE unconverted (position BIGINT NOT NULL);
INSERT INTO unconverted SELECT position FROM entries ORDER BY position DESC LIMIT 1;

-- It has a row until what those entries leave out of each balance has been added.
CREATE TABLE unbalanced (position BIGINT NOT NULL);
INSERT INTO unbalanced SELECT position FROM unconverted;

-- The copy of Quay is in the formats of an earlier release. The replica's state takes its place.
DELETE FROM checkpoints;
DELETE FROM blocks;
