//! Keelchain, as Quay learns of it.
//!
//! Quay has a [`Watch`] on each output that it cares about. Each node compares those with its own
//! [`View`] of Keelchain (`view`, `gathering`), and a block carries the difference (`facts`).
//!
//! ```text
//! unspent --- a spend is mined ---> spent --- that block is buried ---> settled
//!    ^                                |                       (the watch is removed, and the
//!    +------- a reorg takes it -------+                        output's life cycle moves on)
//! ```
//!
//! # Invariants
//!
//! Checked by `invariants`:
//! - Every watch has the row that its spend would settle.
//!
//! Kept by the transitions:
//! - The tip rises by too little in one of Quay's blocks to bury a block that Quay hasn't seen (`stride`),
//!   and the buried height never falls.
//! - A spend is settled once, because settling removes its watch.
//! - Facts depend only on Quay's state and on the chain up to their tip, so every honest voter works
//!   out the same ones. The exception is [`Facts::reached`], which need only be true.

mod deep_reorg;
mod facts;
mod gathering;
mod giving_up;
mod invariants;
mod outputs;
mod reburial;
mod recalling;
mod rows;
mod stall;
mod stride;
mod traces;
mod view;

pub use facts::{Arrival, Facts, FalseClaim, Spend};
pub use gathering::Unknown;
pub use reburial::Aftermath;
pub use rows::{
    KeelBlockId, Keelchain, Mined, Reburial, Recollection, Settled, Stride, Subject, Watch,
};
pub use traces::{Trace, Traces};
pub use view::View;
