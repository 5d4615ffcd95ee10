//! What `docs/limits.md` admits, as tests of what ought to hold. Those named `control_` or `held_` pass.
//!
//!     cargo test -p operator limits::

mod constant_reorgs;
mod escapes;
mod false_mints;
mod forged_roster;
mod left_out;
mod outages;
mod outbidding;
mod poor_operators;
mod refused_migrations;
mod replacement;
mod small_withdrawals;
mod two_hours;
mod used_up;
mod voids;
