//! What someone with no role can do, and a stopwatch for Quay's blocks.

use std::time::Duration;

use bitcoin::{Amount, FeeRate, TxOut, XOnlyPublicKey};
use quay_state::{Body, Execution, Forge, Request, Slot, bridge::BridgeAction, codec};
use testkit::world::{By, World};
use tx_graph::{DepositTerms, output::DepositOutput};

/// At 30 s turns.
pub const LEADER_TIMEOUT: Duration = Duration::from_millis(1_200);
/// `Timing::view_timeout` at 30 s turns, which the pacer stretches 16 times at most.
pub const LONGEST_VIEW: Duration = Duration::from_millis(2_400 * 16);

/// Pays the least deposit to `count` addresses that aren't open yet, all in one Keelchain block.
pub fn pay_unopened(world: &mut World, name: &str, count: usize) -> Vec<XOnlyPublicKey> {
    pay_each_unopened(world, name, count, world.state.settings().deposit_min)
}

pub fn pay_each_unopened(
    world: &mut World,
    name: &str,
    count: usize,
    each: Amount,
) -> Vec<XOnlyPublicKey> {
    let key = |nth| testkit::keypair(&format!("{name} {nth}")).x_only_public_key().0;
    let keys: Vec<_> = (0..count).map(key).collect();
    let output = |refund_key: &XOnlyPublicKey| {
        let terms = DepositTerms::new(By::Stranger.key().id().0, *refund_key);
        DepositOutput::new(world.state.latest_context(), &terms).holding(each)
    };
    let outputs: Vec<TxOut> = keys.iter().map(output).collect();
    world.keelchain.faucet(&outputs).unwrap();
    world.mine(1);
    keys
}

/// Makes `count` lots of the least deposit.
pub fn make_tiny_lots(world: &mut World, name: &str, count: usize) {
    let keys = pay_unopened(world, name, count);
    open_unpooled(world, &keys);
}

/// Gets each payment a Sweep of its own. That would take about as many Keelchain blocks, so pooling
/// is turned off meanwhile.
pub fn open_unpooled(world: &mut World, keys: &[XOnlyPublicKey]) {
    let pooled = world.state.settings().clone();
    world.state.settings.update(&(), |settings| settings.deposits_per_sweep = 1);
    open_one_by_one(world, keys);
    world.state.settings.insert((), pooled);
}

/// Opens one address in each Quay block, in the hope of a Sweep and a lot for each payment.
pub fn open_one_by_one(world: &mut World, keys: &[XOnlyPublicKey]) {
    for &refund_key in keys {
        let roster = world.state.roster_id();
        world
            .ask(By::Stranger, BridgeAction::OpenAddress { roster, refund_key, fast: false })
            .unwrap();
        world.pass();
        world.sign_all();
    }
}

pub fn report_fees(world: &mut World, units_a_vbyte: u32) {
    for sequencer in 0..4 {
        let report = BridgeAction::ReportFeeRate(FeeRate::from_sat_per_vb_u32(units_a_vbyte));
        world.ask(world.holder(quay_state::SequencerIndex(sequencer)), report).unwrap();
    }
}

pub fn execute(world: &mut World, body: &Body) {
    let slot = Slot::new(quay_state::QuayHeight(1), world.time_ms, world.proposer);
    world.state = Execution::run(&world.state, slot, body).unwrap().state;
}

/// In blocks as large as a leader makes them.
pub fn land(world: &mut World, requests: Vec<Request>) {
    for requests in requests.chunks(4_096) {
        execute(world, &Body { facts: None, requests: requests.to_vec() });
    }
}

/// Mines a block. Returns how long its facts take to work out, and how long to execute.
pub fn time_next_block(world: &mut World) -> (Duration, Duration) {
    world.keelchain.mine(world.time_ms);
    world.follow();
    let began = cpu_time();
    let facts = world.view.news(&world.state).unwrap().unwrap();
    let gathered = cpu_time();
    execute(world, &Body { facts: Some(codec::encode(&facts).into()), requests: Vec::new() });
    (gathered - began, cpu_time() - gathered)
}

/// This thread's, so that a busy machine doesn't add to it.
fn cpu_time() -> Duration {
    let counts = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    Duration::from_nanos(counts.split(' ').next().unwrap().parse().unwrap())
}

pub fn units(count: u64) -> Amount {
    Amount::from_sat(count)
}
