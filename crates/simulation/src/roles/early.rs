//! Early Takes, each signed within one tick or not at all.

use bitcoin::Transaction;
use cosigner::{Answer, Call, Collector, early, early::EarlyTake};
use ledger::{
    SequencerIndex, State,
    bridge::{LotId, Member},
};

use crate::{keel::Parcel, stage::Stage};

pub(super) fn send_due(stage: &mut Stage, state: &State, index: SequencerIndex) {
    let me = Member::Sequencer(index);
    let due = early::due(state, &stage.node(me).feed.view(), index);
    for (lot, _) in due {
        if let Some(take) = sign(stage, state, me, lot) {
            stage.coverage.reach("signing: an early Take");
            stage.send(me, Parcel::Each(vec![take]));
        }
    }
}

fn sign(stage: &mut Stage, state: &State, me: Member, lot: LotId) -> Option<Transaction> {
    let EarlyTake { draft, task, members } =
        EarlyTake::new(state, &stage.node(me).feed.view(), lot).ok()?;
    let mut collector = Collector::new(task);
    for &member in &members {
        let Answer::Nonces(nonces) = stage.call(me, member, &Call::EarlyNonces(lot))? else {
            return None;
        };
        collector.add_nonces(&state.key_of(member)?, &nonces).ok()?;
    }
    let call = Call::EarlyShares { lot, nonces: collector.aggregate_nonces().ok()? };
    for &member in &members {
        let Answer::Shares(shares) = stage.call(me, member, &call)? else { return None };
        collector.add_shares(&state.key_of(member)?, &shares).ok()?;
    }
    draft.attach(&collector.key(), &collector.finish().ok()?).ok()?.finish().ok()
}
