//! What `docs/limits.md` admits, as tests of what ought to hold, with real processes. Those named
//! `control_` pass.
//!
//!     cargo test --test cluster admitted::

mod announcements;
mod forged_roster;
mod snapshots;
