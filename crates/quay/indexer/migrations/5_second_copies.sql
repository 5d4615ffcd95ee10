-- Each row of `terms` again. A row whose key a disk has changed is not found, and no checksum shows that.
CREATE TABLE terms_copy (
    term BIGINT NOT NULL,
    position BIGINT NOT NULL,
    PRIMARY KEY (term, position)
) WITHOUT ROWID;

-- A gap's bounds again, with a checksum.
ALTER TABLE history_gaps ADD COLUMN sealed BYTEA;
