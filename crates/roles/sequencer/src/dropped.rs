//! Noticing that Quay has gone on without blocks that this sequencer had confirmed.
//!
//! A block that contradicts the replica's stops the node. A snapshot names no earlier block, so after
//! one the node asks for the child of the block that it left. And an engine that has met two chains may
//! deliver no block at all, so a node that stands still compares its blocks with the members'.
//! Blocks that no running node ever had show only by a Quay commitment that Quay has to adopt.

use std::time::Duration;

use node_runtime::{Alarm, Monitor};
use quay_client::Client;
use quay_state::{Header, QuayHeight};
use replica::{Head, Replica};
use tokio::time::{sleep, timeout};

use crate::original::Consent;

/// Only a Quay that rests or has halted makes no block in this time.
const STANDSTILL: Duration = Duration::from_secs(3);

/// Raises `quay_forked` if `replica` has confirmed a block that `members`' chain doesn't hold.
pub(crate) async fn watch(replica: Replica, members: Client, monitor: Monitor) {
    let dropped = tokio::select! {
        Some(left) = left_by_a_jump(&replica, &members) => left,
        own = contradicted_at_a_standstill(&replica, &members) => own,
    };
    let (height, digest) = (dropped.height, dropped.digest());
    let finding = format!(
        "other sequencers have gone on without block {height}, {digest}, which was confirmed here"
    );
    monitor.raise(Alarm::QuayForked, finding);
}

/// Raises `quay_forked` if Quay adopts a commitment that it never approved, unless this node's owner
/// has consented to a loss of blocks since the node started.
pub(crate) async fn watch_adoptions(replica: Replica, consent: Consent, monitor: Monitor) {
    let (started_ms, mut heads) = (quay_client::wall_clock_ms(), replica.watch());
    let adopted = |head: &Head| {
        let row = head.state().adopted_commitment.get(&());
        row.filter(|(_, time_ms)| *time_ms >= started_ms).map(|(commitment, _)| *commitment)
    };
    let head = heads.wait_for(|head| adopted(head).is_some()).await;
    if let Some(commitment) = head.ok().and_then(|head| adopted(&head))
        && !consent.is_given()
    {
        let (txid, height) = (commitment.txid, commitment.says.height);
        let finding = format!(
            "Keelchain has buried the Quay commitment {txid} to a block {height}, which this Quay \
             never approved: it has dropped confirmed blocks, or has forked"
        );
        monitor.raise(Alarm::QuayForked, finding);
    }
}

async fn left_by_a_jump(replica: &Replica, members: &Client) -> Option<Header> {
    let mut heads = replica.watch();
    let mut head = heads.borrow_and_update().header().clone();
    loop {
        heads.changed().await.ok()?;
        let left = std::mem::replace(&mut head, heads.borrow_and_update().header().clone());
        if left.height.0 > 0
            && replica.oldest() > left.height.next()
            && let Ok(run) = members.blocks(left.height).next().await
            && run.value.blocks.first().is_some_and(|it| it.header.parent != left.digest())
        {
            return Some(left);
        }
    }
}

/// Of two nodes on rival chains, the one with more blocks finds it.
async fn contradicted_at_a_standstill(replica: &Replica, members: &Client) -> Header {
    loop {
        let height = replica.head().height();
        sleep(STANDSTILL).await;
        if replica.head().height() != height {
            continue;
        }
        let Ok(Ok(theirs)) = timeout(STANDSTILL, members.head()).await else { continue };
        let (reader, below) =
            (replica.clone(), QuayHeight(theirs.value.height.0.saturating_sub(1)));
        let blocks = tokio::task::spawn_blocking(move || reader.facts_after(below, 1)).await;
        let own = blocks.into_iter().flatten().next().map(|block| block.header);
        if let Some(own) = own.filter(|it| it.height == theirs.value.height && *it != theirs.value)
        {
            return own;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use quay_proof::{Certificate, Run};
    use quay_state::{AccountKey, Amount, Genesis, Rules, SequencerIndex};

    use super::*;

    #[tokio::test]
    async fn a_node_that_stands_still_finds_a_shorter_rival_chain() {
        let seeds = [0, 1, 2, 3].map(|index| [index; 32]);
        let sequencers = seeds.map(|seed| AccountKey::from_seed(seed).id()).into();
        let rules = Rules { sequencers, turn_ms: 100, fee: Amount::ONE_SAT, devnet: true };
        let genesis = Genesis::funded(rules, []);
        let [(own, _own_folder), (rival, _rival_folder)] = [3, 2].map(|length| {
            let folder = tempfile::tempdir().unwrap();
            let replica = Replica::open(folder.path(), &genesis, <_>::default()).unwrap();
            for view in 1..=length {
                let parent = replica.head().executed;
                let block =
                    replica.build(&parent, length, SequencerIndex(0), None, []).unwrap().block;
                let certificate =
                    Certificate::sign(replica.network(), &block.digest(), view, &seeds);
                replica.confirm(vec![Run { certificate, blocks: vec![block] }]).unwrap();
            }
            (replica, folder)
        });
        let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let members = Client::new(genesis.network(), [url]).unwrap();
        let sink = Arc::new(follower::Forwarder::new(rival.clone(), members.clone()));
        let routes = quay_api::router(rival, sink, &Monitor::new("rival"));
        node_runtime::spawn(node_runtime::serve(listener, routes, node_runtime::Shutdown::new()));

        let monitor = Monitor::new("sequencer");
        timeout(20 * STANDSTILL, watch(own, members, monitor.clone())).await.expect("it is silent");
        assert!(monitor.health().alarms["quay_forked"].contains("block 2"));
    }
}
