//! What `docs/limits.md` admits, as tests of what ought to hold. Those named `control_` or `held_` pass.
//!
//!     cargo test -p operator admitted::

mod escapes;
mod forged_roster;
mod left_out;
mod refused_migrations;
mod replacement;
mod two_hours;
mod voids;
