//! Every way in which the harness's nodes are configured unlike those that users run.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use harness::bridge::{Blueprint, Bridge, LENDER, OPERATOR, SEQUENCER, WATCHER};
use harness::cluster::{CONFIG_FILE, Cluster, NodeId};
use harness::quay::{RELAY, add_relay};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;

use super::{FERRY, Founders};

const PLACE: &str = "where its files are, where it listens, or whom it calls";
/// The role, its keys, and why they differ.
const DIFFERENCES: &[(&str, &[&str], &str)] = &[
    (SEQUENCER, &["key_file", "genesis_file", "api_listen", "peer_listen", "peers"], PLACE),
    (SEQUENCER, &["bridge.keelchain_url", "bridge.sequencer_urls", "bridge.operator_urls"], PLACE),
    (OPERATOR, &["key_file", "genesis_file", "api_listen"], PLACE),
    (OPERATOR, &["keelchain", "sequencers", "operators"], PLACE),
    (OPERATOR, &["console_listen"], "the audit reads its books; the ceremony opens no console"),
    (LENDER, &["genesis_file", "listen", "console_listen", "keelchain_url", "quay_urls"], PLACE),
    (WATCHER, &["network_file", "listen", "keelchain_url", "quay_urls"], PLACE),
    (RELAY, &["genesis_file", "api_listen", "upstream", "keelchain_url"], PLACE),
    (RELAY, &["index"], "a devnet's web app needs history, which is a relay's choice"),
];

/// Every setting by its dotted key, with the defaults filled in.
fn settings<Config: DeserializeOwned + Serialize>(file: &Path) -> BTreeMap<String, Value> {
    // A lender's owner must choose its limits. This one takes those that the example suggests.
    let text = std::fs::read_to_string(file).unwrap().replace("#   limits_coins", "limits_coins");
    let config: Config = toml::from_str(&text).unwrap();
    let mut open = vec![(Vec::new(), serde_json::to_value(config).unwrap())];
    let mut settings = BTreeMap::new();
    while let Some((path, value)) = open.pop() {
        match value {
            Value::Object(table) => open.extend(
                table.into_iter().map(|(key, value)| ([path.clone(), vec![key]].concat(), value)),
            ),
            value => _ = settings.insert(path.join("."), value),
        }
    }
    settings
}

#[tokio::test(flavor = "multi_thread")]
async fn the_harness_runs_what_is_shipped_but_for_the_listed_differences() {
    let founders = Founders::gather(1, 1).await;
    founders.organiser.run(&founders.found()).await;
    for party in founders.all() {
        founders.organiser.give("deed.json", party);
        party.run(&founders.accept()).await;
    }
    let folder = tempfile::tempdir().unwrap();
    let blueprint = Blueprint { lenders: 1, ..Blueprint::new(4, 2, 1, 2_000) };
    let cluster = Cluster::new(FERRY, folder.path()).unwrap();
    let (Bridge { cluster, public, .. }, _) = Bridge::found(cluster, blueprint, &[]).await.unwrap();
    let relay = NodeId { role: RELAY, index: 0 };
    add_relay(&cluster, relay, public.quay_urls, Some(public.keelchain_url)).unwrap();

    let founded = |party: &super::Party, role| party.folder.join(role).with_extension("toml");
    let examples = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../config");
    let example = |role| examples.join(role).with_extension("toml");
    let roles: [(_, _, fn(&Path) -> _); _] = [
        (SEQUENCER, founded(&founders.sequencers[0], SEQUENCER), settings::<sequencer::Config>),
        (OPERATOR, founded(&founders.operators[0], OPERATOR), settings::<operator::Config>),
        (LENDER, example(LENDER), settings::<lender::Config>),
        (WATCHER, example(WATCHER), settings::<watcher::Config>),
        (RELAY, example(RELAY), settings::<relay::Config>),
    ];
    let mut found = BTreeSet::new();
    for (role, shipped, settings) in roles {
        let tested = settings(&cluster.folder_of(NodeId { role, index: 0 }).join(CONFIG_FILE));
        let shipped = settings(&shipped);
        let keys = shipped.keys().chain(tested.keys());
        let keys = keys.filter(|key| shipped.get(*key) != tested.get(*key));
        found.extend(keys.map(|key| format!("{role}: {key}")));
    }
    let listed = DIFFERENCES
        .iter()
        .flat_map(|(role, keys, _)| keys.iter().map(move |key| format!("{role}: {key}")));
    let listed = BTreeSet::from_iter(listed);
    assert_eq!(Vec::from_iter(found.symmetric_difference(&listed)), [""; 0]);
}
