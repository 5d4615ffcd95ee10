//! The ledger's rules, driven with no I/O and no clock.

mod fees;
mod funded;
mod packages;
mod random;
mod reorgs;
mod timelocks;
