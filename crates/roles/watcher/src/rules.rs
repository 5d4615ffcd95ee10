//! Checking Quay's version of the rules. A watcher executes no blocks, so it goes on under any
//! version. But a newer one may make graphs that it can't challenge with, so it raises the same
//! alarms as other nodes. The same read brings what Quay knows of Keelchain.

use std::time::Duration;

use node_runtime::{Alarm, KeelchainKnown, Monitor};
use quay_state::{
    State,
    bridge::{RULES_VERSION, Upgrades},
    keys,
};
use tokio::sync::watch;

const PAUSE: Duration = Duration::from_secs(5);

pub(crate) async fn keep_checking(
    (quay, keelchain): (quay_client::Client, keel_client::Client),
    monitor: Monitor,
    known: watch::Sender<Option<KeelchainKnown>>,
) {
    let mut warning = monitor.watchdog(Alarm::UpgradeDue, Duration::ZERO);
    let mut alarm = monitor.watchdog(Alarm::UnknownRules, Duration::ZERO);
    monitor.show("rules_known", RULES_VERSION);
    let keys = [
        keys::upgrades(&()).bytes().clone(),
        keys::keelchain(&()).bytes().clone(),
        keys::deep_reorg(&()).bytes().clone(),
    ];
    let mut upgrades = Upgrades::default();
    loop {
        // While Quay can't be read, `mirror_stale` says so.
        if let Ok(rows) = quay.read_encoded(keys.to_vec()).await {
            let mut state = State::default();
            for (key, row) in keys.iter().zip(rows.value) {
                // Under newer rules only the first row is sure to decode.
                let _may_fail = row.map(|row| state.restore_entry(key, &row));
            }
            monitor.note_deep_reorg(state.deep_reorg.get(&()).copied());
            known.send_replace(state.keelchain.get(&()).map(|row| {
                KeelchainKnown::new(row.tip.height, (row.buried.height, row.buried.hash))
            }));
            upgrades = state.upgrades();
            monitor.show("rules", upgrades.version);
        } else if let Some(next) = upgrades.next
            && keelchain.tip().await.is_ok_and(|tip| tip.height >= next.starts_at.0)
        {
            // No node of a Quay that has halted for new rules can be read.
            upgrades = Upgrades::at(upgrades.version.saturating_add(1));
        }
        warning.note(&upgrades.check_prepared(RULES_VERSION));
        alarm.note(&upgrades.check_known(RULES_VERSION));
        tasks::tick(PAUSE).await;
    }
}
