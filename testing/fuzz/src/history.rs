//! Honest runs of a bridge, block by block, which between them use every action.

use bitcoin::{OutPoint, consensus};
use keelchain::Reorg;
use quay_state::{
    Body, SequencerIndex, State,
    bridge::{BridgeAction, LotId, Member, ReclaimForm, SeatAction, View},
};
use testkit::world::{By, RATE, World, coins};
use tx_graph::{Claimant, Merge, OperatorId, StakeTree};

/// One run.
pub(crate) struct History {
    /// Each Quay block, with the state before it.
    pub blocks: Vec<(State, Body)>,
    /// All of Keelchain as the run left it.
    pub view: View,
    pub world: World,
}

impl History {
    pub fn all() -> Vec<Self> {
        [deposits, repayment, timeouts, false_claim, seats, committee].map(Self::of).into()
    }

    pub fn of(play: fn(&mut World)) -> Self {
        let mut world = World::new();
        let mut view = View::starting_at(world.state.first_needed_block());
        let mut state = world.state.clone();
        world.played = Some(Vec::new());
        play(&mut world);
        for block in (view.first().0..).map_while(|height| world.keelchain.chain().at(height)) {
            view.connect(&consensus::deserialize(&block.encode()).unwrap());
        }
        let played = world.played.iter().flatten();
        let blocks =
            played.map(|it| (std::mem::replace(&mut state, it.state.clone()), it.body.clone()));
        Self { blocks: blocks.collect(), view, world }
    }
}

/// One deposit by the covenant, then two by rescue and substitutes, of which a reorg takes one.
pub(crate) fn deposits(world: &mut World) {
    world.open().unwrap();
    let [first] = world.deposit([coins(2)]);
    world.sweep(first);
    let plan = world.plan_of(first);
    let coordinator = By::Sequencer(world.state.plans.get(&plan).unwrap().coordinator.0);
    world.ask(coordinator, BridgeAction::SweepSent { plan }).unwrap();
    world.ask(By::Sequencer(1), BridgeAction::ReportFeeRate(RATE)).unwrap();
    world.mine(6);
    world.list(0, &[Member::Operator(OperatorId(3)), Member::Sequencer(SequencerIndex(3))]);
    let [large, lost] = world.deposit([coins(600), coins(1)]);
    world.reorg(Reorg { depth: 1, drop: vec![lost.outpoint.txid], ..Reorg::default() });
    world.mine(1);
    world.sweep(large);
    world.mine(6);
    world.unlist(Member::Operator(OperatorId(3)));
}

fn repayment(world: &mut World) {
    let (operator, by, lot) = (OperatorId(0), By::Operator(0), LotId(0));
    let receipts = [(); 3].map(|()| world.earn(0, coins(6)));
    let cash = world.cash(0, &receipts[2..]).unwrap();
    world.send(&cash);
    let merge = Merge {
        operator,
        to: operator,
        receipts: receipts[..2].into(),
        funding: vec![],
        fee_rate: RATE,
    };
    let draft = merge.draft(&world.cast.context).unwrap();
    let merged = draft.coin(Merge::RECEIPT_VOUT).unwrap();
    world.ask(by, BridgeAction::Merge(merge)).unwrap();
    world.send(&world.signed(draft, 0).finish().unwrap());
    world.mine(6);
    let (owner, stake_size) = (Claimant::Operator(operator), world.state.stake_size());
    let tree =
        StakeTree { owner, root: OutPoint { vout: 9, ..merged.outpoint }, stake_size, count: 12 };
    world.ask(by, BridgeAction::AddStakeOutputs(tree)).unwrap();
    world.ask(by, BridgeAction::SetAside(vec![tree.root])).unwrap();
    let (graph, claim) = world.claim(0, lot);
    let release = world.release(0, lot, &[merged]).unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(36);
    world.take(lot, &graph);
    world.mine(6);
}

fn timeouts(world: &mut World) {
    let withdrawals = [world.withdraw(coins(5)), world.withdraw(coins(7))];
    world.mine(1);
    world
        .ask(By::Operator(0), BridgeAction::Pass { batch: world.batch_of(withdrawals[0]) })
        .unwrap();
    world.mine(17);
    for (withdrawal, form) in
        withdrawals.into_iter().zip([ReclaimForm::OnQuay, ReclaimForm::FromVault])
    {
        world.ask(By::User, BridgeAction::Reclaim { withdrawal, form }).unwrap();
    }
    world.mine_with_sequencers(58);
    world.open().unwrap();
    let [deposit] = world.deposit([coins(1)]);
    world.sweep(deposit);
    world.mine(6);
}

fn false_claim(world: &mut World) {
    let (_, claim) = world.claim(2, LotId(0));
    world.mine_alone(&claim);
    world.ask(By::Stranger, BridgeAction::ReportClaim { operator: OperatorId(2) }).unwrap();
    world.mine(6);
}

/// One operator joins, one rotates its key and one leaves, and some lots are migrated.
pub(crate) fn seats(world: &mut World) {
    let newcomer = world.join();
    world.about_seat(newcomer, SeatAction::Announce("http://elsewhere:1".into())).unwrap();
    world.endow(0, coins(1));
    drop(world.about_seat(0, SeatAction::Bond(coins(1))));
    world.rotate(1);
    world.leave(3).unwrap();
    world.migration(0);
}

/// The sequencers make a FROST key, and then one is replaced.
fn committee(world: &mut World) {
    for (index, keypair) in (0..).zip(world.cast.sequencers.clone()).cycle().take(16) {
        if let Some(action) = cosigner::duties::seal_key_contribution(&world.state, &keypair) {
            world.ask(By::Sequencer(index), action.unwrap()).unwrap();
        }
    }
    assert!(!world.state.seal_groups.is_empty());
    world.replace(3).unwrap();
    world.mine_with_sequencers(7);
}
