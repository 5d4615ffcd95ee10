//! The ways to cheat, and the transactions, facts and answers that cheats make.
//!
//! Nothing here does I/O, reads a clock or draws random numbers. Three programs use it, and each
//! decides only when to cheat: `harness` on real processes, `simulation` from a seed, and `search`
//! in any order of blocks.
//!
//! | module | has |
//! | --- | --- |
//! | `cheat` | the list of cheats, and which of them a cluster can play |
//! | `claims`, `storm` | one false claim and its ways to the lot; one operator's thousands of them |
//! | `payouts` | Payouts that are parked, cycled, late or wrong |
//! | `pins` | padding that makes a transaction dear to replace |
//! | `forgery` | false facts about Keelchain, and bad signatures |
//! | `gang` | how cheats share out work, and what they pay the miner on the side |

mod cheat;
mod claims;
mod forgery;
mod gang;
mod payouts;
mod pins;
mod storm;

pub use cheat::Cheat;
pub use claims::{Raid, Timelock, impostor};
pub use forgery::{FalseFact, Flaw, false_mint};
pub use gang::{Bribe, Bribed, Gang};
pub use payouts::{
    MARGIN, Purse, batches_behind_parts, crooked_payout, double_spend, is_contested,
    is_outgrown_payout_mined, offer, paid_batches, rate_to_double_spend,
};
pub use pins::{ballast, padded, payouts_to_keep_out};
pub use storm::{Killer, Storm, Volley};
