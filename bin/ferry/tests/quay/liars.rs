//! A client among nodes that lag and lie.

use harness::cluster::{Disk, NodeId};
use harness::quay::{Liar, Lie, TestbedPlan, Traffic};
use quay_state::QuayHeight;

use crate::quay::setup::{LOAD, Quay, plan};

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_client_sees_the_truth_and_its_own_transfers_among_lagging_and_lying_nodes() {
    let quay = Quay::start(TestbedPlan { with_links: true, ..plan() }).await;
    let lagging = quay.quay.add_relay(&quay.cluster, quay.all()).unwrap();
    quay.restart(&[lagging], Disk::Kept).await.unwrap();
    quay.cluster.links().unwrap().cut(&[lagging], quay.all(), false);
    let liar = |lie, behind: NodeId| {
        Liar::start(lie, quay.cluster.new_address().unwrap(), quay.cluster.url(behind)).unwrap()
    };

    let others = [Lie::FalseValues, Lie::FalseHeader, Lie::Denies, Lie::Swallows, Lie::Endless];
    let mut liars = Vec::from(others.map(|lie| liar(lie, quay.all()[0])));
    liars.push(liar(Lie::Stale, lagging));
    // One node in eight is of any use.
    let urls = || {
        liars
            .iter()
            .map(|liar| liar.url.clone())
            .chain([lagging, quay.all()[1]].map(|id| quay.cluster.url(id)))
    };
    let traffic =
        Traffic::start(quay.client_at(urls()).unwrap(), quay.wallets.clone(), LOAD).unwrap();
    quay.progress(5_000).await.unwrap();

    let (mut blocks, mut streamed) =
        (quay.client_at(urls()).unwrap().blocks(QuayHeight::GENESIS), Vec::new());
    let goal = quay.height().0 as usize;
    while streamed.len() < goal {
        streamed.extend(blocks.next().await.unwrap().value.blocks);
    }
    let record = quay.passes_audit(traffic).await;
    assert_eq!(streamed[..goal], record.blocks[..goal]);
    assert!(liars.iter().all(|liar| liar.lies_told() > 0));
}

/// A client shuns a node at its first lie, which may have been about something else. So here each
/// read is by a new client that knows only the liar, and has no honest answer to fall back on.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn no_false_or_stale_read_is_ever_returned() {
    let (quay, traffic) =
        Quay::under_load(TestbedPlan { sequencers: 4, with_links: true, ..plan() }).await;
    let lagging = quay.quay.add_relay(&quay.cluster, quay.all()).unwrap();
    quay.restart(&[lagging], Disk::Kept).await.unwrap();
    quay.cluster.links().unwrap().cut(&[lagging], quay.all(), false);
    quay.works().await;
    let own_write = traffic.send(quay.transfer(1, quay_state::Amount::ONE_SAT)).await.unwrap();

    let honest = quay.all()[0];
    for (lie, behind) in
        [(Lie::Stale, lagging), (Lie::FalseValues, honest), (Lie::FalseHeader, honest)]
    {
        let liar = Liar::start(lie, quay.cluster.new_address().unwrap(), quay.cluster.url(behind))
            .unwrap();
        let client = quay.client_at([liar.url.clone()]).unwrap();
        client.raise_floor(own_write);
        let lied_thrice = async {
            while liar.lies_told() < 3 {
                tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            }
        };
        tokio::select! {
            read = client.account(&quay.wallets.ids()[1]) => panic!("{lie:?} gave {read:?}"),
            () = lied_thrice => assert!(client.floor() < QuayHeight(1 << 32)),
        }
    }
    quay.passes_audit(traffic).await;
}
