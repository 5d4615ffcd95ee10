-- The copy of Quay is under an earlier release's rules, so its blocks can't be executed. The
-- replica's state takes its place.
DELETE FROM checkpoints;
DELETE FROM blocks;
