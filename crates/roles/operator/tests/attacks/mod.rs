//! Attacks on the vault from independent reviews. Each test states what should hold.
//!
//! Build worlds from [`stage::cast`], whose thieves seal their own Takes. A mined Challenge or Veto
//! is then all that guards a lot.

mod branches;
mod bumps;
mod floor;
mod freezes;
mod growth;
mod halts;
mod late;
mod migrated;
mod parked;
mod pools;
mod squeeze;
pub(crate) mod stage;
mod stakes;
pub(crate) mod stranger;
mod theft;
mod turnover;
