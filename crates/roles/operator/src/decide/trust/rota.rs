//! When an operator executes every block: in its turn, and when attestations don't come.

use params::KeelHeight;
use quay_state::{
    QuayHeight,
    bridge::{Member, View},
};
use tx_graph::OperatorId;

use super::ChainHead;

/// An operator that was needed stays full until others have attested in this many Keelchain blocks,
/// since it must download the state each time that it steps in.
const STAND_DOWN_BLOCKS: u32 = 10;
/// A light operator that has awaited an attestation for this many Keelchain blocks raises an alarm.
/// It has been trying to become full for most of them.
const ALARM_BLOCKS: u32 = 24;

#[derive(Debug, Default)]
pub(super) struct Rota {
    /// The height of the replica's head, and of the tip in the operator's own view.
    now: (QuayHeight, KeelHeight),
    wait: Option<Wait>,
    /// In how many more Keelchain blocks others must attest before it stands down.
    stay_blocks: u32,
    /// The attested height and its own tip, when it last counted another's attestation.
    relieved_at: (QuayHeight, KeelHeight),
    is_everyone_full: bool,
    /// Whether Quay lists it as unavailable. The rota then skips it, though it may be back on duty as
    /// soon as the sequencers reach it, so it keeps a whole state if it has one.
    is_skipped: bool,
    is_light: bool,
}

/// A wait for an attestation of the block at `height`, or of a later one.
#[derive(Debug)]
struct Wait {
    height: QuayHeight,
    /// Keelchain blocks in which Quay has moved, so that a stall counts as one at most.
    blocks: u32,
    /// [`Rota::now`], when `blocks` last rose.
    counted_at: (QuayHeight, KeelHeight),
}

impl Rota {
    /// `attested` is the height of the newest attested block that the operator can rely on.
    pub(super) fn follow(
        &mut self,
        me: OperatorId,
        head: ChainHead,
        attested: QuayHeight,
        view: &View,
    ) {
        let (state, tip) = (head.state, view.tip().map(|tip| tip.height).unwrap_or_default());
        // A new run's view starts days back, and races through them.
        let tip = if tip < state.keelchain().buried.height { self.now.1 } else { tip };
        (self.now, self.is_light) = ((head.height, tip), state.is_light());
        self.wait.take_if(|wait| wait.height <= attested);
        if let Some(target) = state.target_height().filter(|target| *target > attested) {
            self.wait_for(target);
        }
        if let Some(wait) = &mut self.wait
            && head.height > wait.counted_at.0
            && tip > wait.counted_at.1
        {
            (wait.blocks, wait.counted_at) = (wait.blocks + 1, self.now);
        }
        self.is_everyone_full = state.needs_every_operator_full();
        self.is_skipped = state.is_unavailable(Member::Operator(me));
        let is_last_attester = state.attestation.get(&()).is_some_and(|row| row.operator == me);
        if is_last_attester || state.calls_on(me, self.waited_blocks()) {
            (self.stay_blocks, self.relieved_at) = (STAND_DOWN_BLOCKS, (attested, tip));
        } else if attested > self.relieved_at.0 && tip > self.relieved_at.1 {
            self.stay_blocks = self.stay_blocks.saturating_sub(1);
            self.relieved_at = (attested, tip);
        }
    }

    /// Starts to wait for an attestation of the head, whether or not Quay says that it has asked for one.
    pub(super) fn await_attestation(&mut self) {
        self.wait_for(self.now.0);
    }

    fn wait_for(&mut self, height: QuayHeight) {
        self.wait.get_or_insert(Wait { height, blocks: 0, counted_at: self.now });
    }

    pub(super) fn waited_blocks(&self) -> u32 {
        self.wait.as_ref().map_or(0, |wait| wait.blocks)
    }

    pub(super) fn wants_full(&self) -> bool {
        self.is_everyone_full || self.stay_blocks > 0 || (self.is_skipped && !self.is_light)
    }

    pub(super) fn has_failed_to_step_in(&self) -> bool {
        self.is_light && self.waited_blocks() >= ALARM_BLOCKS
    }
}
