//! Signers whose Keelchain nodes stay behind, while a block takes longer than a plan may.

use std::{net::TcpListener, num::NonZeroUsize, sync::Arc, time::Duration};

use cosigner::{Answer, Call, Cosigner, Part, Refusal, Respond, SignerService, Workers};
use keel_client::Client;
use node_runtime::Monitor;
use quay_state::{Genesis, QuayHeight};
use replica::{Options, Replica};
use testkit::world::{World, coins};

use crate::cosigner::table::{COORDINATOR, SWEEP, Table, feed_of, identities, operator};

#[test]
fn signers_that_stay_two_blocks_behind_sign_for_a_deposit_as_soon_as_they_see_it() {
    for more_follow in [false, true] {
        let mut world = World::new();
        world.open().unwrap();
        let [deposit] = world.deposit([coins(2)]);
        for _ in 0..2 {
            world.time_ms += 600_000;
            match more_follow {
                true => _ = world.deposit([coins(1)]),
                false => world.mine(1),
            }
        }
        let mut table = Table::at(world, deposit);
        (0..2).for_each(|_| table.world.view.disconnect());
        assert_eq!(table.sign(Part::Graph(table.lot)).map(drop), Ok(()), "{more_follow}");
        table.store_graph(|_| {});
        table.sign(SWEEP).unwrap();
    }
}

/// What an operator that lacks `lag_blocks` of Quay's Keelchain blocks says to a call about a plan and
/// to a heartbeat.
async fn replies(lag_blocks: u32, keelchain: Client) -> (Refusal, Result<Answer, Refusal>) {
    let Table { mut world, id, .. } = Table::new();
    (0..lag_blocks).for_each(|_| world.view.disconnect());
    let folder = tempfile::tempdir().unwrap();
    let genesis = Genesis::new(world.state.rules().clone(), &world.state);
    let replica = Replica::open(folder.path(), &genesis, Options::default()).unwrap();
    let members = identities(&world, replica.network().id);
    let signer = SignerService {
        cosigner: Arc::new(Cosigner::new(members[&operator(0)].clone())),
        replica,
        feed: feed_of(&world),
        keelchain,
        monitor: Monitor::new("test"),
        funding: Default::default(),
        ejections: Default::default(),
        workers: Workers::new(NonZeroUsize::MIN),
    };
    let ask = |call| signer.respond(members[&COORDINATOR].envelope(QuayHeight(0), call));
    (ask(Call::Rescue { plan: id }).await.unwrap_err(), ask(Call::Heartbeat).await)
}

#[tokio::test]
async fn a_signer_pleads_lag_only_while_its_keelchain_node_answers() {
    let node = keelchain::Node::start(keelchain::Config::for_tests()).unwrap();
    let lagging = replies(1, Client::new(node.rpc_url())).await;
    assert_eq!(lagging, (Refusal::Lagging, Ok(Answer::Heartbeat)));

    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let cut_off = Client::new(format!("http://{}", silent.local_addr().unwrap()))
        .with_timeout(Duration::from_millis(50));
    assert_eq!(replies(1, cut_off.clone()).await, (Refusal::Behind, Err(Refusal::Behind)));
    assert_eq!(replies(0, cut_off).await.1, Ok(Answer::Heartbeat), "it can still sign");
}
