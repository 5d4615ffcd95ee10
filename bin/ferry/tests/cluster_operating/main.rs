//! What someone who runs a node is given: `ferry status`, `ferry doctor`, a watcher that needs
//! nothing, and the files in `deploy/`.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

mod books;
mod changes;
mod doctor;
mod ejected;
mod lending;
mod monitoring;
mod site;
mod status;
mod stopping;
mod units;
mod versions;
