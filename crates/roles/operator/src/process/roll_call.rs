//! Checking that `sequencers` is in the order of the seats.
//!
//! A call is made only to the holder of its seat's key, so a sequencer in another's place gets none.

use std::time::Duration;

use cosigner::{Call, CallError, Peers};
use futures::future::join_all;
use node_runtime::{Alarm, Monitor};
use quay_state::bridge::Member;
use replica::Replica;

const GAP: Duration = Duration::from_secs(3);

/// Calls every seat until a quorum answers as itself. Cheats alone can't raise the alarm.
pub(super) async fn run(sequencers: Peers, replica: Replica, monitor: Monitor) {
    loop {
        let head = replica.head();
        sequencers.learn_successors(head.state());
        let seats = Vec::from_iter(head.state().sequencers());
        let (cheats_max, height) = (head.state().cheats_max(), head.height());
        drop(head);
        let call = |seat: &_| sequencers.call(Member::Sequencer(*seat), height, Call::Heartbeat);
        let answers = join_all(seats.iter().map(call)).await;
        if answers.iter().filter(|it| it.is_err()).count() <= cheats_max {
            return monitor.clear(Alarm::SequencersMisplaced);
        }
        let refusal = Err(CallError::OtherKey);
        let refusing = seats.iter().zip(answers).filter(|(_, answer)| *answer == refusal);
        let refusing = Vec::from_iter(refusing.map(|(seat, _)| seat.0));
        if refusing.len() > cheats_max {
            let reason = format!(
                "places {refusing:?} of `sequencers` hold other keys than those seats, so it can't be \
                 repaid; list them in the order of the genesis"
            );
            monitor.raise(Alarm::SequencersMisplaced, reason);
        }
        tokio::time::sleep(GAP).await;
    }
}
