//! Every member comes back on an old image of its disk, so that only Keelchain can tell.

use bitcoin::Amount;
use harness::bridge::{OPERATOR, SEQUENCER};
use harness::cluster::{Cluster, Disk};

use super::{resuming::site, users::Users};
use crate::operating::site::PATIENCE;
use crate::quay::old_disks::{consent, hold_back, put_back_images};

#[tokio::test(flavor = "multi_thread")]
async fn members_on_images_from_before_a_payout_wait_for_consent() {
    wait_for_consent_on_images_from_before(async |users| {
        users.withdraw(0, Amount::ONE_BTC).await;
        users.until_paid(Amount::ONE_BTC).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn members_on_images_from_before_a_deposit_wait_for_consent() {
    wait_for_consent_on_images_from_before(async |users| {
        users.deposit(&[0]).await;
        users.mine(1).await;
    })
    .await;
}

async fn wait_for_consent_on_images_from_before(crossing: impl AsyncFnOnce(&Users)) {
    wait_for_consent_on_images(async |users, _| crossing(users).await).await;
}

/// With an operator down the Sweep is a rescue, whose witness names the seal.
#[tokio::test(flavor = "multi_thread")]
async fn members_on_images_from_before_a_rescued_deposits_address_wait_for_consent() {
    wait_for_consent_on_images(async |users, cluster| {
        cluster.kill(&cluster.nodes_of(OPERATOR)[1..]);
        users.deposit(&[1]).await;
        users.mine(1).await;
    })
    .await;
}

async fn wait_for_consent_on_images(crossing: impl AsyncFnOnce(&Users, &Cluster)) {
    let site = site(4).await;
    let (cluster, users) = (&site.bridge.cluster, Users::of(&site.bridge));
    site.bridge.start_nodes().await.unwrap();
    users.address(0).await;
    let [sequencers, operators] = [SEQUENCER, OPERATOR].map(|role| cluster.nodes_of(role));
    // The operators go first, so that none has a block which the sequencers lack.
    let all = [&operators[..], &sequencers[..]].concat();
    all.iter().for_each(|&id| cluster.copy_disk(id).unwrap());
    crossing(&users, cluster).await;
    cluster.kill(&all);

    put_back_images(cluster, &sequencers, Disk::Old);
    cluster.start(&operators, Disk::Old).unwrap();
    cluster.start(&sequencers, Disk::Kept).unwrap();
    hold_back(cluster, &sequencers, "Keelchain shows a sealed spend").await;
    consent(cluster, &sequencers);
    cluster.wait_ready(&sequencers, PATIENCE).await.unwrap();
}
