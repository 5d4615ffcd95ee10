//! Finding out which rosters have no announcement on Keelchain yet.

use std::{collections::BTreeSet, time::Duration};

use quay_state::State;
use replica::Replica;
use tokio::sync::watch;
use tx_graph::RosterAnnouncement;

use crate::decide::Reburials;

const PAUSE: Duration = Duration::from_millis(500);

/// The announcements that lie at or below a block which Quay took as buried.
#[derive(Default)]
struct Buried {
    reburials: Reburials,
    announcements: BTreeSet<RosterAnnouncement>,
}

impl Buried {
    fn follow(&mut self, state: &State) {
        if self.reburials.may_have_happened(state) {
            self.announcements.clear();
        }
    }
}

/// Publishes on `unposted` the announcements that Keelchain lacks. It asks Keelchain only while
/// some roster's announcement isn't buried, and then once a block. It ends when nobody listens.
pub(super) async fn run(
    keelchain: keel_client::Client,
    replica: Replica,
    unposted: watch::Sender<Vec<RosterAnnouncement>>,
    monitor: node_runtime::Monitor,
) {
    let (mut buried, mut looked) = (Buried::default(), None);
    while !unposted.is_closed() {
        tasks::tick(PAUSE).await;
        let head = replica.head();
        let state = head.state();
        buried.follow(state);
        let later = state
            .rosters
            .iter()
            .skip(1)
            .filter_map(|(_, roster_version)| roster_version.context().ok());
        let wanted = later
            .map(|context| RosterAnnouncement::of(context))
            .filter(|it| !buried.announcements.contains(it));
        let (mut wanted, moment): (Vec<_>, _) =
            (wanted.collect(), Some((state.keelchain().tip, state.roster_id())));
        if wanted.is_empty() || looked == moment {
            continue;
        }
        let announcement_script = RosterAnnouncement::announcement_script(state.founding_context());
        let memos = keelchain.memos(announcement_script, RosterAnnouncement::PRICE).await;
        let Some(memos) = monitor.note_round("looking for rosters' announcements", memos) else {
            continue;
        };
        for (height, script) in memos {
            let Some(roster_announcement) =
                RosterAnnouncement::read(&script).filter(|it| wanted.contains(it))
            else {
                continue;
            };
            wanted.retain(|other| *other != roster_announcement);
            buried.announcements.extend(
                (height <= state.keelchain().buried.height.0).then_some(roster_announcement),
            );
        }
        looked = moment;
        unposted.send_replace(wanted);
    }
}

#[cfg(test)]
mod tests {
    use keelchain::Reorg;
    use quay_state::bridge::{Aftermath, BridgeAction};
    use testkit::world::{By, World};

    use super::*;

    #[test]
    fn a_buried_announcement_is_looked_for_again_only_after_a_deep_reorg() {
        let (mut world, mut buried) = (World::new(), Buried::default());
        world.mine(8);
        buried.follow(&world.state);
        buried.announcements.insert(RosterAnnouncement::of(world.state.latest_context()));
        world.mine(8);
        buried.follow(&world.state);
        assert_eq!(buried.announcements.len(), 1);

        world.reorg(Reorg { depth: 9, ..Reorg::default() });
        let Aftermath::Reburied(report) = world.view.aftermath(&world.state) else { panic!() };
        for seat in 0..3 {
            world.ask(By::Sequencer(seat), BridgeAction::ReportReburial(report.into())).unwrap();
        }
        world.mine(2);
        buried.follow(&world.state);
        assert!(buried.announcements.is_empty());
    }
}
