//! What the parts of one epoch's voter share.

use crate::closing::Closing;
use crate::pace::{EnginePace, Rest};
use crate::rejoin::{Guard, Haste};
use crate::scheme::LastSkip;
use crate::{Member, Timing};

/// One sequencer in one epoch. Clones share all that changes.
#[derive(Clone)]
pub(crate) struct EpochContext {
    pub member: Member,
    pub timing: Timing,
    pub closing: Closing,
    pub guard: Guard,
    pub haste: Haste,
    pub last_skip: LastSkip,
    pub pace: EnginePace,
    /// The time by which fetches of blocks run out.
    pub fetch_pace: EnginePace,
    pub rest: Rest,
}
