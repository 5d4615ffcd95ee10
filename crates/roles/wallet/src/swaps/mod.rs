//! Swaps between the ledgers, with no operator and no trust. See `journal/swaps.md`.
//!
//! The *claimer* pays on Quay: it holds the secret, and locks first. The *funder* then pays on
//! Keelchain, under the same hash. The claimer shows the secret there, and that unlocks Quay's lock. A
//! taker and a [`Maker`] can each be either, and a [`Swapper`] plays both.

mod acting;
mod beginning;
mod deciding;
mod finding;
mod looking;
mod maker;
mod marker;
mod notes;
mod quotes;
mod swap;
mod swapper;
mod taking;
mod terms;

pub use beginning::Deal;
pub use deciding::Stage;
pub use maker::{Maker, Prices};
pub use notes::{Notes, notes_folder};
pub use quotes::{MakerClient, Quote};
pub use swap::Direction;
pub use swapper::{Progress, ROUNDS_A_SEARCH, SwapCopy, Swapper};
pub use taking::{Order, Taken, TooDear};
pub use terms::{
    CLAIM_BLOCKS, COMEBACK_BLOCKS, CONFIRMATIONS, CONFIRMATIONS_MAX, FUNDING_BLOCKS, SWAP_MIN,
    UNLOCK_BLOCKS,
};
