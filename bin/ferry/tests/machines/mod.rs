//! Disks and clocks that fail under real processes of every role, under load. After each fault an
//! operator makes false claims, and the one node that could challenge them has been through it.

mod alarms;
mod clocks;
mod disks;
mod rig;
mod whole;

pub use clocks::libfaketime;
