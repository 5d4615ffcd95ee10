//! Three keys each run in two processes, which know nothing of each other and so equivocate.

use harness::cluster::{DATA_FOLDER, Disk};
use harness::quay::{TestbedPlan, Traffic};

use crate::quay::setup::{LOAD, Quay, plan};

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn three_sequencers_run_as_twins() {
    let quay = Quay::start(TestbedPlan { with_links: true, ..plan() }).await;
    let links = quay.cluster.links().unwrap();
    let (originals, honest) = quay.all().split_at(3);
    let twins = quay.quay.add_twins(&quay.cluster, originals).unwrap();
    // Clients use both copies, so that the two have different requests to propose.
    let client = quay.client(&quay.cluster.nodes()).unwrap();
    let traffic = Traffic::start(client, quay.wallets.clone(), LOAD).unwrap();
    quay.works().await;

    // Six honest nodes and three cheats are a quorum. Three and three are not, and must not be.
    let (left, middle, right) = (&honest[..3], &honest[3..6], &honest[6..]);
    let mut facing = [links.sever(originals, &[left, middle].concat()), links.sever(&twins, right)];
    // Their folders are empty, and as cheats they pass those off as originals.
    let data = |&twin| quay.cluster.folder_of(twin).join(DATA_FOLDER);
    twins.iter().for_each(|twin| sequencer::mark_as_original(&data(twin)).unwrap());
    quay.restart(&twins, Disk::Kept).await.unwrap();
    for twins_have_the_middle in [true, false, true] {
        let (with_twins, with_originals) = match twins_have_the_middle {
            true => ([left, middle].concat(), right.to_vec()),
            false => (left.to_vec(), [middle, right].concat()),
        };
        let turned = [links.sever(originals, &with_twins), links.sever(&twins, &with_originals)];
        std::mem::replace(&mut facing, turned).into_iter().for_each(|fault| links.undo(fault));
        quay.next_block(|block| block.header.proposer.0 < 3).await.unwrap();
        quay.works().await;

        // Now every block needs the votes of one copy of all three keys, while the other votes on.
        let split = links.cut(&with_twins, &with_originals, false);
        quay.progress(2_000).await.unwrap();
        links.undo(split);
    }
    quay.audit(traffic, honest, originals).await.unwrap();
}
