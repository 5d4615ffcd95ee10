//! Only one operator signs a Sweep, so a captured Quay can keep a lot's graph from the others that
//! signed it. They notice once the lot is on Keelchain.

use std::{num::NonZero, path::Path, sync::Arc, time::Duration};

use bitcoin::OutPoint;
use cosigner::{SignedGraph, SigningStore};
use harness::bridge::Bridge;
use node_runtime::Monitor;
use operator::SigningLog;
use params::KeelHeight;
use quay_state::{Forge, State, bridge::LotId};
use watcher::{Mirror, Source, Watcher};

use super::captors::{self, Captors, GUARD, LOT, open_replica};

fn signed(state: &State) -> SignedGraph {
    let lot = state.lots.get(&LOT).unwrap();
    let batch = cosigner::graph_batch(state, lot).unwrap().id();
    SignedGraph { lot: LOT, outpoint: lot.output.outpoint, deposit: OutPoint::null(), batch }
}

/// The signing log in `folder`, once its operator has signed `graph`.
fn log_with(folder: &Path, graph: SignedGraph) -> (SigningLog, Mirror) {
    let mirror = Mirror::open(&folder.join("watcher"), NonZero::<u32>::MIN).unwrap();
    let signing_log = SigningLog::open(folder, mirror.clone()).unwrap();
    signing_log.begin_at(KeelHeight(0));
    signing_log.keep_to_one_graph(graph, KeelHeight(0)).unwrap();
    (signing_log, mirror)
}

/// Runs a watcher until it has copied all that `shown` holds.
async fn copy(bridge: &Bridge, shown: State, mirror: &Mirror) {
    let (shown, monitor, public) = (Arc::new(shown), Monitor::new("watcher"), &bridge.public);
    let watcher = Watcher {
        keelchain: bridge.keelchain.clone(),
        source: Source::Own(Arc::new(move || shown.clone())),
        mirror: mirror.clone(),
        quay: quay_client::Client::new(public.network.clone(), &public.quay_urls).unwrap(),
        reporter: None,
    };
    let is_complete =
        async || monitor.health().details.get("mirror_complete") == Some(&true.into());
    tokio::select! {
        stopped = watcher.start(&monitor).0 => panic!("{stopped:?}"),
        () = captors::until("a complete mirror", is_complete) => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_graph_that_was_signed_with_valid_signatures_counts_as_given() {
    let folder = tempfile::tempdir().unwrap();
    let bridge = captors::found(&folder, 4, 0).await;
    let honest = open_replica(&bridge, "honest", &Default::default()).head().state().clone();
    let (mut hidden, mut spoilt, mut other) = (honest.clone(), honest.clone(), honest.clone());
    hidden.graphs.remove(&LOT);
    spoilt.graphs.update(&LOT, |graph| Arc::make_mut(graph).escapes.reverse());
    // Another lot's whole graph, which is valid, under this lot's number and outpoint.
    let mut twin = (**honest.lots.get(&LotId(1)).unwrap()).clone();
    (twin.output.number, twin.output.outpoint) = (LOT.0, signed(&honest).outpoint);
    other.lots.insert(LOT, Arc::new(twin));
    other.graphs.insert(LOT, honest.graphs.get(&LotId(1)).unwrap().clone());

    for (shown, is_given) in
        [(hidden, false), (spoilt, false), (other, false), (honest.clone(), true)]
    {
        let disk = tempfile::tempdir().unwrap();
        let (signing_log, mirror) = log_with(disk.path(), signed(&honest));
        copy(&bridge, shown, &mirror).await;
        let withheld = signing_log.withheld_graphs(&bridge.keelchain).await.unwrap();
        assert_eq!(withheld, Vec::from_iter((!is_given).then_some(LOT)));
        assert_eq!(
            mirror.swept_from(LOT).unwrap().is_some(),
            is_given,
            "Quay could have it dropped"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_raises_an_alarm_for_a_mined_lot_whose_graph_quay_never_showed_it() {
    let mut captors = Captors::start(0).await;
    let script_pubkey = captors.genesis.founding_context().covenant().lot().script_pubkey().into();
    let lot = bitcoin::TxOut { value: bitcoin::Amount::ONE_BTC, script_pubkey };
    let outpoint = captors.bridge.controls.fund(&[lot]).await.unwrap()[0];
    let folder = captors.bridge.cluster.folder_of(GUARD).join(harness::cluster::DATA_FOLDER);
    std::fs::create_dir_all(&folder).unwrap();
    drop(log_with(&folder, SignedGraph { lot: LotId(77), outpoint, ..signed(&captors.genesis) }));
    captors.start_guard().await;
    tokio::time::sleep(node_runtime::OUTAGE_MAX - Duration::from_secs(5)).await;
    captors.until_alarm("graph_withheld", "lot 77").await;
}
