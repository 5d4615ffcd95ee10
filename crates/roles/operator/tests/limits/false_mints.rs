//! No operator fronts coins from a mint that it has yet to check.

use crew::Crew;
use keelchain::Reorg;
use operator::{Breach, Duty, FactChecker, Observation};
use quay_state::{
    Body,
    bridge::{BridgeAction, Mined, Spend},
    codec,
};
use testkit::world::{By, coins};

/// A captured Quay makes up five blocks, and in the last buries a Sweep that was never sent. The
/// operators' own view will show the lie only once it has five more.
#[test]
fn no_operator_fronts_a_mint_that_it_has_yet_to_check() {
    assert_no_offer_for_a_false_mint(false);
}

/// The Sweep is in Keelchain's newest block, until a reorg drops it.
#[test]
#[should_panic(expected = "an operator offers to front the false mint")] // Known issue K50. Known issue K69.
fn nor_one_whose_sweep_is_mined_but_not_buried() {
    assert_no_offer_for_a_false_mint(true);
}

fn assert_no_offer_for_a_false_mint(is_mined: bool) {
    let mut crew = Crew::new(4, 0, vec![coins(50)], coins(1_000));
    crew.world.open().unwrap();
    let [deposit] = crew.world.deposit([coins(100)]);
    let sweep = crew.world.sign_plan(crew.world.plan_of(deposit));
    let txid = sweep.compute_txid();
    crew.run(8);
    if is_mined {
        crew.world.mine_alone(&sweep);
    }
    crew.work();
    let world = &mut crew.world;
    (world.must_be_solvent, world.checks_invariants) = (false, false);
    let (mut checker, real) = (FactChecker::new(world.state.clone()), world.state.tip());
    let mut made_up = world.clone();
    for _ in 0..5 {
        made_up.keelchain.mine(world.time_ms + 1_000);
        made_up.follow();
        let mut facts = made_up.view.news(&world.state).unwrap().unwrap();
        if facts.buried.height == real && !is_mined {
            let (by, outpoints) = (Mined { txid, height: real }, vec![deposit.outpoint]);
            facts.spends.push(Spend { by, outpoints, refunds: Vec::new() });
        }
        world.execute(Body { facts: Some(codec::encode(&facts).into()), requests: Vec::new() });
        checker.hear(facts);
    }
    world.withdraw(coins(100));
    checker.check(&world.view, &world.state);
    assert!(checker.checked().balance(&By::User.key().id()) < coins(11), "the mint is in doubt");

    let observation = Observation {
        state: &world.state,
        checked: checker.checked(),
        trusted: Some(checker.checked()),
        view: &world.view,
        open_claims: &[],
        pending: &[],
        sealed: &[],
        is_caught_up: true,
        is_betrayed: checker.is_betrayed(),
        now_ms: 1_000_000,
    };
    let duties = crew.operators.values_mut().flat_map(|operator| {
        let asked = operator.questions(&observation);
        let mempool = asked.map(|it| crew::probe::mempool(&world.keelchain, &it));
        operator.step(&observation, mempool.as_ref())
    });
    let offers = duties.filter(|it| matches!(it, Duty::Request(BridgeAction::Pay { .. }))).count();

    if is_mined {
        let reorg = Reorg { depth: 1, drop: vec![txid], ..Reorg::default() };
        world.keelchain.reorg(reorg, world.time_ms).unwrap();
    }
    (0..5).for_each(|_| _ = world.keelchain.mine(world.time_ms));
    world.follow();
    checker.check(&world.view, &world.state);
    match is_mined {
        true => assert!(world.view.spender(&deposit.outpoint).is_none()),
        false => assert!(matches!(checker.breach(), Some(Breach::FalseFact { .. }))),
    }
    assert_eq!(offers, 0, "an operator offers to front the false mint");
}
