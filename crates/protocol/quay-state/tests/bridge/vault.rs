//! The vault's indexes say what a pass over the lots would, however the lots came to change.

use std::sync::Arc;

use bitcoin::{Amount, OutPoint};
use proptest::prelude::*;
use quay_state::bridge::{Lot, LotId, LotStatus};
use quay_state::{Forge, State};
use testkit::world::{World, coins};
use tx_graph::{Claimant, OperatorId};

fn sorted<'a>(lots: impl Iterator<Item = (LotId, &'a Arc<Lot>)>) -> Vec<LotId> {
    let mut ids = Vec::from_iter(lots.map(|(id, _)| id));
    ids.sort();
    ids
}

fn assert_indexed(state: &State) {
    let vault = state.vault();
    let all_where = |holds: &dyn Fn(&Lot) -> bool| {
        Vec::from_iter(state.lots.iter().filter(|(_, lot)| holds(lot)).map(|(id, _)| *id))
    };
    let is_claimed = |lot: &Lot| state.claims_on(lot).any(|it| it.take_connector().is_some());
    assert_eq!(sorted(vault.claimed()), all_where(&is_claimed));
    assert_eq!(vault.value(), state.lots.iter().map(|(_, lot)| lot.output.value).sum::<Amount>());
    let (values, is_free) = (coins(2)..=coins(3), |lot: &Lot| lot.status == LotStatus::Free);
    let within = all_where(&|lot| is_free(lot) && values.contains(&lot.output.value));
    assert_eq!(sorted(vault.free_worth(values)), within);
    assert_eq!(sorted(vault.free_groups().flat_map(|it| it.lots())), all_where(&is_free));
    for group in vault.free_groups() {
        assert!(group.lots().next().is_some(), "an empty group is kept");
        assert!(group.lots().all(|(_, lot)| lot.answered == group.sample.answered));
        assert!(group.lots().is_sorted_by_key(|(_, lot)| lot.output.value));
    }
    for outpoint in state.lots.iter().map(|(_, lot)| lot.output.outpoint) {
        assert_eq!(sorted(vault.at(outpoint)), all_where(&|it| it.output.outpoint == outpoint));
        let siblings = all_where(&|it| it.output.outpoint.txid == outpoint.txid);
        assert_eq!(sorted(vault.made_by(outpoint.txid)), siblings);
    }
}

#[test]
fn the_indexes_agree_with_the_lots_within_a_block_after_it_and_in_a_snapshot() {
    let founded = World::new().state;
    let (operator, take_connector) = (OperatorId(0), OutPoint::null());
    let released = LotStatus::Released { operator, take_connector, seal: None };
    proptest!(|(changes in prop::collection::vec((0..7u8, 0..6u64, 1..5u64), 1..40))| {
        let mut state = founded.clone();
        for (change, number, value) in changes {
            let id = LotId(number);
            let mut lot = Lot::clone(state.lots.get(&id).or(founded.lots.get(&LotId(0))).unwrap());
            lot.output.number = number;
            match change {
                0 => lot.output.value = coins(value),
                1 => lot.status = released.clone(),
                2 => lot.status = LotStatus::Free,
                3 => lot.answered.push(Claimant::Quay),
                4 => _ = state.lapsed_claims.insert((id, operator), released.clone()),
                5 => _ = state.take_writes(),
                _ => {}
            }
            match change {
                6 => state.lots.remove(&id),
                _ => state.lots.insert(id, Arc::new(lot)),
            };
            assert_indexed(&state);
        }
        assert_indexed(&State::restore(&Vec::from_iter(state.entries())).unwrap());
    });
}
