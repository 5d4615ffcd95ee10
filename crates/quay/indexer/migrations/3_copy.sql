-- A state of Quay, in parts. Part 0 is written last, so a checkpoint without it is not whole.
CREATE TABLE checkpoints (
    height BIGINT NOT NULL,
    part BIGINT NOT NULL,
    body BYTEA NOT NULL,
    PRIMARY KEY (height, part)
);

-- Certified blocks. The rows up to this one hold every block above `after_height`, in `total_bytes`.
CREATE TABLE blocks (
    last_height INTEGER PRIMARY KEY,
    after_height BIGINT NOT NULL,
    total_bytes BIGINT NOT NULL,
    body BYTEA NOT NULL
);

-- Proofs of the archive's peaks when it had so many leaves: the newest, and the last before each gap.
CREATE TABLE proven_peaks (
    leaves INTEGER PRIMARY KEY,
    body BYTEA NOT NULL
);
