//! Taking back the stake of a claim whose lot went another way, as to a roll that was held back.
//!
//! Quay pays out the credit, but forgets the lot, and with it all that the gate is derived from.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use graph::{Draft, Input};
use ledger::bridge::{Lot, LotStatus, Reservation};
use params::Height;

use super::{
    fees::{LEISURELY, rate_of},
    funds::petty_fee_max,
    turn::{Outcome, Turn, report},
    wallet::first_input,
};

/// No less than it takes to spend a gate alone.
const RECOVERY_VBYTES: u64 = 200;

/// The operator's own claims, by their gates. A restart forgets those whose lots are gone.
#[derive(Debug, Default)]
pub(super) struct Stakes(BTreeMap<OutPoint, Stake>);

#[derive(Debug)]
struct Stake {
    seed: OutPoint,
    input: Input,
    /// The last block at which Quay had its lot.
    seen: Height,
}

impl Stakes {
    pub(super) fn run(&mut self, turn: &mut Turn) {
        for (_, lot) in turn.sight.state.lots.iter() {
            if let LotStatus::Reserved(Reservation { operator, gate, .. })
            | LotStatus::Released { operator, gate, .. } = lot.status
                && operator == turn.keys.id
            {
                report("stake", self.note(turn, lot, gate));
            }
        }
        self.recover(turn);
    }

    /// Remembers a claim of the operator's that Quay still knows of.
    fn note(&mut self, turn: &Turn, lot: &Lot, gate: OutPoint) -> Outcome {
        let seen = turn.sight.tip();
        if let Some(stake) = self.0.get_mut(&gate) {
            stake.seen = seen;
        } else {
            let graph = turn.sight.state.claim_graph(lot, turn.keys.id)?;
            let (seed, input) = (first_input(graph.claim()), graph.stake());
            self.0.insert(gate, Stake { seed, input, seen });
        }
        Ok(())
    }

    /// Spends each matured gate that Quay has stopped watching.
    fn recover(&mut self, turn: &mut Turn) {
        let (sight, params) = (turn.sight, turn.sight.state.params());
        // A Claim that was sent may be mined late. One that has left the view can't be dated.
        let memory_blocks = 2 * u32::from(params.refund_blocks);
        let buried = sight.checked.keelchain().buried.height;
        self.0.retain(|gate, stake| {
            sight.view.spender(gate).is_none_or(|it| it.height > buried)
                && sight.tip().since(stake.seen) <= memory_blocks
        });
        for (gate, stake) in &self.0 {
            if [sight.state, sight.checked].iter().all(|it| !it.watches.contains(gate))
                && sight.view.spender(gate).is_none()
                && let Some(claim) = sight.view.spender(&stake.seed)
                && let Some(waited_blocks) =
                    claim.height.depth_at(sight.tip()).checked_sub(params.stake_blocks().into())
            {
                report("stake", send(turn, stake, waited_blocks));
            }
        }
    }
}

fn send(turn: &mut Turn, stake: &Stake, waited_blocks: u32) -> Outcome {
    let wallet = turn.context().wallet(turn.sight.state.heir_of(turn.keys.id))?.script_pubkey();
    let most = rate_of(petty_fee_max(turn.context().params()), RECOVERY_VBYTES);
    let rate = LEISURELY.bid(turn.leisurely_rate(), waited_blocks).min(most);
    turn.send(Draft::emptying(vec![stake.input.clone()], wallet, rate)?)
}
