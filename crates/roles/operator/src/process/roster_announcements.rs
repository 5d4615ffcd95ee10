//! Finding out which rosters have no announcement on Keelchain yet.

use std::{collections::BTreeSet, time::Duration};

use replica::Replica;
use tokio::sync::watch;
use tx_graph::RosterAnnouncement;

const PAUSE: Duration = Duration::from_millis(500);

/// Publishes on `unposted` the announcements that Keelchain lacks. It asks Keelchain only while
/// some roster's announcement isn't buried, and then once a block. It ends when nobody listens.
pub(super) async fn run(
    keelchain: keel_client::Client,
    replica: Replica,
    unposted: watch::Sender<Vec<RosterAnnouncement>>,
    monitor: node_runtime::Monitor,
) {
    let (mut buried, mut looked) = (BTreeSet::new(), None);
    while !unposted.is_closed() {
        tokio::time::sleep(PAUSE).await;
        let state = replica.head().state().clone();
        let later = state
            .rosters
            .iter()
            .skip(1)
            .filter_map(|(_, roster_version)| roster_version.context().ok());
        let wanted =
            later.map(|context| RosterAnnouncement::of(context)).filter(|it| !buried.contains(it));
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
            buried.extend(
                (height <= state.keelchain().buried.height.0).then_some(roster_announcement),
            );
        }
        looked = moment;
        unposted.send_replace(wanted);
    }
}
