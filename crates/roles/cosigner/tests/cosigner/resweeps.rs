//! Sweeping a deposit that is older than any signer's view, to beat a withheld Sweep of it.

use std::{num::NonZeroUsize, sync::Arc};

use cosigner::{Call, Cosigner, Part, Refusal, Respond, SignerService, Workers};
use node_runtime::Monitor;
use quay_state::{Genesis, QuayHeight, bridge::Approval};
use replica::{Options, Replica};
use testkit::world::{World, coins};
use tx_graph::Coin;

use crate::cosigner::table::{Table, feed_of, identities, sequencer};

/// A plan whose graph is stored, and the old one of its two deposits.
fn swept_again() -> (Table, Coin) {
    let mut world = World::new();
    world.open().unwrap();
    let [stale] = world.deposit([coins(3)]);
    world.sign_plan(world.plan_of(stale));
    world.mine(60);
    world.time_ms += 10 * world.state.settings().signing_ms;
    world.mine(1);
    world.replace(3).unwrap();
    world.open().unwrap();
    let [fresh] = world.deposit([coins(2)]);
    world.time_ms += 10 * world.state.settings().signing_ms;
    world.mine(1);

    assert_eq!(world.plan_of(fresh), world.plan_of(stale));
    let mut table = Table::at(world, fresh);
    table.store_graph(|_| {});
    (table, stale)
}

#[test]
fn a_deposit_that_is_too_old_to_see_is_swept_with_a_new_one_and_holds_none_up() {
    let (table, _) = swept_again();
    for part in Part::of_sweep(&table.world.state, table.plan()) {
        table.sign(part).unwrap();
    }
}

/// The signer's node has an empty chain, so to it Quay has made the old deposit up.
#[tokio::test]
async fn but_not_if_the_signers_keelchain_node_lacks_it() {
    let (mut table, stale) = swept_again();
    let world = &mut table.world;
    world.view.prune(world.state.first_needed_block());
    let keelchain = keelchain::Node::start(keelchain::Config::for_tests()).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let genesis = Genesis::new(world.state.rules().clone(), &world.state);
    let replica = Replica::open(folder.path(), &genesis, Options::default()).unwrap();
    let identities = identities(world, replica.network().id);
    let me = identities[&sequencer(1)].clone();
    let signer = SignerService {
        cosigner: Arc::new(Cosigner::new(me.clone())),
        replica,
        feed: feed_of(world),
        keelchain: keel_client::Client::new(keelchain.rpc_url()),
        monitor: Monitor::new("test"),
        funding: Default::default(),
        ejections: Default::default(),
        workers: Workers::new(NonZeroUsize::MIN),
    };
    let call = Call::Seal(Approval::Sweep { plan: table.id });
    assert!(table.ask(me.member, &call).is_ok(), "it passes every other check");
    let envelope = identities[&table.coordinator].envelope(QuayHeight(0), call);
    assert_eq!(signer.respond(envelope).await, Err(Refusal::NoDeposit(stale.outpoint)));
}
