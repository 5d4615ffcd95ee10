//! Local clusters of real processes, and the faults that are done to them.

pub mod bench;
pub mod bridge;
pub mod cheats;
pub mod cluster;
pub mod playground;
pub mod quay;
pub mod scenario;
