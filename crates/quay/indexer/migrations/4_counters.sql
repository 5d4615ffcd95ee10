-- Each counter again, with a checksum.
ALTER TABLE archive ADD COLUMN sealed_leaves BYTEA;
ALTER TABLE archive ADD COLUMN sealed_height BYTEA;
ALTER TABLE readers ADD COLUMN sealed_position BYTEA;
