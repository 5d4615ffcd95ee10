//! How fast new keys may be seated.
//!
//! Each new key starts a roster version, which every node keeps for good and every wallet replays,
//! and which lists all the keys before it. It also changes every deposit address, and starts with
//! no strikes. Asking costs nothing, so without a limit one operator could fill every
//! node's memory.

use bitcoin::XOnlyPublicKey;
use params::KeelHeight;
use tx_graph::OperatorId;

use crate::State;
use crate::bridge::{BridgeRefusal, Nominee};

/// A seat may rotate twice in this long, a month of ten-minute blocks: once more than planned, in
/// case the new key is exposed at once.
const ROTATION_WINDOW_BLOCKS: u32 = 4_320;
const ROTATIONS_A_WINDOW: usize = 2;
/// This many operators may join from the first day, and one more for each day since.
const JOINS_AT_FIRST: usize = 40;
const BLOCKS_A_JOIN: u32 = 144;
/// Wallets give out no address until a new key's roster is announced and buried, which takes 12 blocks
/// at most. So once keys have been seated at this many heights in a row, the next waits for a rest.
const SEATINGS_IN_A_ROW_MAX: u32 = 8;
const REST_BLOCKS: u32 = 24;
/// A seat is kept for its nominee for a day after the rest. It is not kept for good, since the
/// nominee's key could be lost.
const NOMINATION_BLOCKS: u32 = 144;

impl State {
    pub(super) fn wait_to_rotate(&self, id: OperatorId) -> Result<(), BridgeRefusal> {
        let predecessor = |id: &OperatorId| {
            let mut earlier = self.operators.range(..*id).rev();
            earlier.find(|(_, it)| it.rotated_to == Some(*id)).map(|(id, _)| *id)
        };
        let earlier = std::iter::successors(Some(id), predecessor).nth(ROTATIONS_A_WINDOW);
        let rotated_at = earlier.and_then(|id| self.operators.get(&id)?.left_at);
        rotated_at.map_or(Ok(()), |at| self.wait_for(at + ROTATION_WINDOW_BLOCKS))
    }

    pub(super) fn wait_to_join(&self) -> Result<(), BridgeRefusal> {
        let seats = self.operators.iter().filter(|(_, it)| it.rotated_to.is_none()).count();
        let founders = self.founding_context().roster().operators.len();
        let days = (seats + 1).saturating_sub(founders + JOINS_AT_FIRST) as u32;
        self.wait_for(self.keelchain().founded + days * BLOCKS_A_JOIN)?;
        self.rest_ends().map_or(Ok(()), |until| self.wait_for(until))
    }

    /// When new keys may be seated again, if they may not now. Any number may be seated at one
    /// height, so cheats can't use up another's turn.
    pub(super) fn rest_ends(&self) -> Option<KeelHeight> {
        let (last, count) = self.seatings.get(&()).copied().unwrap_or_default();
        let is_due = count >= SEATINGS_IN_A_ROW_MAX && last != self.tip();
        Some(last + REST_BLOCKS).filter(|ends| is_due && self.tip() < *ends)
    }

    /// Keeps a seat for the key that its operator asked to rotate to during a rest. That request is
    /// public, and whoever has stolen the old key could otherwise answer it by leaving with the bond.
    pub(super) fn nominate(&mut self, id: OperatorId, key: XOnlyPublicKey, rest_ends: KeelHeight) {
        let nominee = Nominee { key, from: rest_ends, until: rest_ends + NOMINATION_BLOCKS };
        self.nominees.insert(id, nominee);
    }

    /// Checks that an operator may give up its seat to `heir`, or to nobody.
    pub(super) fn check_nominee(
        &self,
        id: OperatorId,
        heir: Option<XOnlyPublicKey>,
    ) -> Result<(), BridgeRefusal> {
        let nominee = self.nominees.get(&id).filter(|it| self.tip() < it.until);
        let is_free = nominee.is_none_or(|it| Some(it.key) == heir);
        is_free.then_some(()).ok_or(BridgeRefusal::RotationPending)
    }

    pub(super) fn note_seating(&mut self) {
        let ((last, count), tip) =
            (self.seatings.get(&()).copied().unwrap_or_default(), self.tip());
        let count = if tip < last + REST_BLOCKS { count + u32::from(last != tip) } else { 1 };
        self.seatings.insert((), (tip, count));
    }
}
