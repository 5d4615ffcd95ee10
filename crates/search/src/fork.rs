//! Two Quays on one Keelchain. One is played at a time, and the other learns nothing meanwhile.
//!
//! Operators may lose here, since they can front one balance on both sides. The vault may not.

use std::{collections::BTreeMap, mem::swap};

use bitcoin::Amount;
use crew::Watch;
use ledger::{
    State,
    bridge::{LotStatus, View},
};
use operator::Operator;

use crate::{books::Fault, game::Game, rules::HONEST};

/// A side of the fork, and those who follow it.
pub(crate) struct Side {
    state: State,
    view: View,
    operators: BTreeMap<u16, Operator>,
    watch: Watch,
}

impl Game {
    /// The honest operators are parted, or else both stay on this side.
    pub(crate) fn fork(&mut self) {
        let first_to_go = if self.dice.bool() { HONEST[1] } else { u16::MAX };
        let operators = self.crew.operators.split_off(&first_to_go);
        let (state, view) = (self.world().state.clone(), self.world().view.clone());
        tracing::info!("Quay forks, and the other side has operators {:?}", operators.keys());
        self.other_side = Some(Side { state, view, operators, watch: self.watch.clone() });
    }

    /// Has the other side catch up, and checks the vault now that both know the same blocks.
    pub(crate) fn switch_sides(&mut self) -> Result<(), Fault> {
        let (Some(other), world) = (&mut self.other_side, &mut self.crew.world) else {
            return Ok(());
        };
        tracing::info!("the other side");
        swap(&mut other.state, &mut world.state);
        swap(&mut other.view, &mut world.view);
        swap(&mut other.operators, &mut self.crew.operators);
        swap(&mut other.watch, &mut self.watch);
        world.follow();
        world.learn();
        if world.state.has_rogue_seal() {
            self.coverage.reach("a side of a fork has seen the other's seal");
        }
        check_vault([&world.state, &other.state])
    }
}

/// The members can settle on either side. So the lots and harbours that either knows of must
/// cover all that one of them owes and has promised: the one whose Payout was mined first.
fn check_vault(sides: [&State; 2]) -> Result<(), Fault> {
    let coins = sides.iter().flat_map(|state| {
        let lots = state.lots.iter().filter(|(_, lot)| lot.plan().is_none());
        let harbours = state.harbours.iter().map(|(outpoint, it)| (*outpoint, it.value));
        lots.map(|(_, lot)| (lot.output.outpoint, lot.output.value)).chain(harbours)
    });
    let vault: Amount = BTreeMap::from_iter(coins).into_values().sum();
    let owed = sides.map(|state| {
        let lots = state.lots.iter().map(|(_, lot)| lot);
        let released = lots.filter(|lot| matches!(lot.status, LotStatus::Released { .. }));
        state.owed() + released.map(|lot| lot.output.value).sum()
    });
    if owed.iter().any(|owed| *owed <= vault) {
        Ok(())
    } else {
        Err(Fault::ForkRobbed { owed, vault })
    }
}
