//! The sequencers' lists of unavailable members. A list stands until a test changes it, since the
//! world renews it with each Keelchain block.

use bitcoin::Amount;
use quay_state::{
    Nonce, Request, SequencerIndex,
    bridge::{BridgeAction, Member, SignerList},
};

use super::World;

impl World {
    /// The sequencer in `seat` adds these members to its list, as silent.
    pub fn list(&mut self, seat: u8, members: &[Member]) {
        self.amend_list(seat, |list| list.silent.extend(members));
    }

    /// The sequencer in `seat` lists these members for spoiling a plan.
    pub fn strike(&mut self, seat: u8, members: &[Member]) {
        self.amend_list(seat, |list| {
            list.spoilers.extend(members);
            list.struck.extend(members);
        });
    }

    /// Just enough sequencers list these members to leave them out of every plan.
    pub fn make_unavailable(&mut self, members: &[Member]) {
        (0..=self.state.cheats_max() as u8).for_each(|seat| self.list(seat, members));
    }

    /// `member` is back: no sequencer lists it any more. Strikes stay.
    pub fn unlist(&mut self, member: Member) {
        for seat in self.state.sequencers() {
            if self.state.list_of(seat).is_some_and(|list| list.names(member)) {
                self.amend_list(seat.0, |list| {
                    for set in [&mut list.silent, &mut list.stopping, &mut list.spoilers] {
                        set.remove(&member);
                    }
                });
            }
        }
    }

    /// The sequencer in `seat` publishes its list with this change.
    pub fn amend_list(&mut self, seat: u8, amend: impl FnOnce(&mut SignerList)) {
        let mut list = self.state.list_of(SequencerIndex(seat)).cloned().unwrap_or_default();
        amend(&mut list);
        let publish = BridgeAction::PublishList(Box::new(list));
        self.ask(self.holder(SequencerIndex(seat)), publish).unwrap();
    }

    /// The requests that renew every list.
    pub(super) fn renewals(&self) -> Vec<Request> {
        let renew = |seat, list: &SignerList| {
            let publish = BridgeAction::PublishList(Box::new(list.clone())).into();
            self.holder(seat).key().sign(
                self.network_id(),
                Nonce(self.blocks),
                Amount::ZERO,
                publish,
            )
        };
        let lists = self.state.lists.iter().filter(|_| self.renews_lists);
        lists.map(|(seat, row)| renew(*seat, &row.list)).collect()
    }
}
