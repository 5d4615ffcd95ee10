//! Local clusters of real processes, and the faults that are done to them.

pub mod cluster;
