//! What replacing a sequencer means on Keelchain, where the seal's keys are written into outputs.

use bitcoin::XOnlyPublicKey;

use crate::{CommitteeRefusal, SequencerIndex, State};

impl State {
    /// Every sealed output is the founders', and none can move to another seal.
    pub(crate) fn may_reseal(
        &self,
        _: SequencerIndex,
        _: XOnlyPublicKey,
    ) -> Result<(), CommitteeRefusal> {
        Err(CommitteeRefusal::WouldStrand { roster: self.roster_id() })
    }
}
