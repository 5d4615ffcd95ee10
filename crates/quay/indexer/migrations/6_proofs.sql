-- For each block that has a transfer: all of its outcomes, and the headers that certify them.
CREATE TABLE proofs (
    height INTEGER PRIMARY KEY,
    body BYTEA NOT NULL
);

-- It has a row while some entries, all at or below that position, are still as schema 5 wrote them.
CREATE TABLE unconverted (position BIGINT NOT NULL);
INSERT INTO unconverted SELECT position FROM entries ORDER BY position DESC LIMIT 1;

-- It has a row until what those entries leave out of each balance has been added.
CREATE TABLE unbalanced (position BIGINT NOT NULL);
INSERT INTO unbalanced SELECT position FROM unconverted;

-- The copy of Quay is in the formats of an earlier release. The replica's state takes its place.
DELETE FROM checkpoints;
DELETE FROM blocks;
