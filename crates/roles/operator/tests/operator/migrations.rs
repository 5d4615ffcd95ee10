//! What an operator keeps of a migration before it signs one, and gets back when one beats its
//! claim.

use std::{num::NonZero, sync::Arc};

use bitcoin::SignedAmount;
use crew::Crew;
use quay_state::{Forge, bridge::LotStatus};
use testkit::world::{By, World, coins};
use tx_graph::{Claimant, OperatorId};
use watcher::Mirror;

#[test]
fn the_graphs_of_a_signed_roll_are_kept_and_quay_cant_replace_them() {
    let (mut world, folder) = (World::new(), tempfile::tempdir().unwrap());
    world.join();
    let (migration_fee, _) = world.signed_migration(0);
    let plan = world.state.plans.get(&world.plan_of(migration_fee)).unwrap().clone();
    let open = || Mirror::open(folder.path(), NonZero::<u32>::MIN).unwrap();
    open().keep_graphs(&world.state, &plan).unwrap();

    let (mirror, id) = (open(), plan.lots[0]);
    let holds_a_valid_graph = || {
        let (lot, signatures) = mirror.graph(id).unwrap().unwrap();
        mirror.state().lot_graph(&lot).unwrap().verify(&signatures).is_ok()
    };
    assert!(holds_a_valid_graph());
    world.state.graphs.update(&id, |graph| Arc::make_mut(graph).claims.remove(&OperatorId(0)));
    assert!(mirror.keep_graphs(&world.state, &plan).is_err());
    assert!(holds_a_valid_graph());
}

#[test]
fn a_roll_that_beats_an_honest_claim_costs_it_neither_credit_nor_stake() {
    for (veto_operators, restarts) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut crew = Crew::with_veto(veto_operators, 1);
        crew.world.join();
        let (_, migration) = crew.world.signed_migration(3);
        // Its lots are passed over until its fee should have been swept. No other migration is
        // signed.
        crew.world.time_ms += 60_000;
        crew.world.mine(48);
        crew.world.earn(0, coins(110));
        let released = |crew: &Crew| {
            crew.world.state.lots.iter().find_map(|(_, lot)| match lot.status {
                LotStatus::Released { take_connector, .. } => Some(take_connector),
                _ => None,
            })
        };
        let mut take_connectors = (0..60).filter_map(|_| {
            crew.world.time_ms += 60_000;
            crew.run(1);
            released(&crew)
        });
        let take_connector = take_connectors.next().unwrap();
        crew.world.send(&migration);
        crew.run(10);
        assert_eq!(released(&crew), None);
        if restarts {
            crew.restart(0);
        }
        crew.run(30);

        assert!(crew.world.balance(By::Operator(0)) >= coins(100));
        let recovery = crew.world.keelchain.chain().spender(&take_connector).unwrap();
        let wallet = crew.world.cast.context.wallet(OperatorId(0)).unwrap().script_pubkey();
        assert_eq!(&recovery.transaction.body.output[0].script_pubkey, wallet);
        crew.world.mine(96);
        assert!(crew.world.state.stakes.is_empty());
    }
}

/// A bribe keeps the Claim out of blocks until the migration is buried and the receipts are merged.
#[test]
fn a_claim_that_a_migration_beat_cant_be_mined_later_to_burn_its_stake() {
    for veto_operators in [0, 1] {
        let mut crew = Crew::with_veto(veto_operators, 1);
        crew.world.join();
        let (_, migration) = crew.world.signed_migration(3);
        crew.world.time_ms += 60_000;
        crew.world.mine(48);
        let receipt = crew.world.earn(0, coins(110));
        let (state, me) = (&crew.world.state, OperatorId(0));
        let lots = state.lots.iter().filter(|(_, lot)| lot.plan().is_none());
        let stake_outputs = Vec::from_iter(
            lots.map(|(_, lot)| state.stake_output_outpoint(lot, Claimant::Operator(me)).unwrap()),
        );
        let mut claims = (0..60).filter_map(|_| {
            crew.world.time_ms += 60_000;
            crew.world.mine(1);
            crew.work();
            stake_outputs.iter().find_map(|it| crew.waiting_spender(*it))
        });
        let claim = claims.next().unwrap();
        let bribe = SignedAmount::from_sat(10_000_000);
        crew.world.keelchain.prioritise(claim.compute_txid(), -bribe).unwrap();
        crew.world.send(&migration);
        crew.run(20);
        assert!(
            crew.mined_spender(receipt.outpoint).is_some() && crew.world.state.stakes.len() == 1
        );

        assert_ne!(crew.mined_spender(claim.input[0].previous_output), Some(claim.compute_txid()));
        crew.world.keelchain.prioritise(claim.compute_txid(), bribe * 2).unwrap();
        let _may_conflict = crew.world.keelchain.submit(claim.clone());
        crew.run(20);
        let spender = crew.world.keelchain.chain().spender(&claim.input[0].previous_output);
        let wallet = crew.world.cast.context.wallet(me).unwrap().script_pubkey();
        let paid = &spender.unwrap().transaction.body.output[0].script_pubkey;
        assert_eq!(paid, wallet, "the Claim was mined with no Release");
        crew.assert_in_good_standing();
    }
}
