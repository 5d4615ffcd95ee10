//! Quay as twelve real processes under load, while things go wrong.
//!
//! Every test ends with [`Testbed::audit`](harness::quay::Testbed::audit), which holds the record
//! of what clients sent and got back to the promises.

mod audit;
mod backups;
mod coming_back;
mod crashes;
mod disks;
mod failures;
mod far_apart;
mod growth;
mod hostile;
mod liars;
pub mod old_disks;
mod partitions;
mod questions;
mod setup;
mod slow_to_read;
mod twins;
