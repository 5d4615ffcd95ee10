//! When each part of an operator's capital comes back, and what holds up its exit.

use bitcoin::Amount;
use books::{Due, Item, in_blocks, units};
use params::coins;
use quay_state::State;
use quay_state::bridge::{Lot, LotStatus, Operator, OperatorStatus, Reservation, StuckLots};
use tx_graph::OperatorId;

use super::journal::Journal;
use crate::{
    Policy,
    decide::{may_cash_idle_credit, takes_promptly},
};

/// How many lots are named in a list.
const LOTS_NAMED: usize = 8;

pub(super) struct Outlook<'a> {
    pub id: OperatorId,
    pub me: &'a Operator,
    pub policy: &'a Policy,
    pub state: &'a State,
    pub journal: &'a Journal,
    pub tip: u32,
}

pub(crate) fn standing(operator: &Operator) -> String {
    let rotated_to = |rotated_to: OperatorId| format!(", succeeded by operator {rotated_to}");
    let rotated_to = operator.rotated_to.map(rotated_to).unwrap_or_default();
    match operator.operator_status {
        _ if operator.ejected => "ejected".to_owned(),
        OperatorStatus::Sitting => "sitting".to_owned(),
        OperatorStatus::Leaving => {
            format!(
                "leaving once its lots are migrated or taken, and its credit cashed{rotated_to}"
            )
        }
        OperatorStatus::Gone => format!("gone{rotated_to}"),
    }
}

impl Outlook<'_> {
    /// When each part of the capital comes back. The credit `owed` is divided among the operator's
    /// open claims, its unburied Payouts, and a remainder that waits for a lot.
    pub fn due(&self, owed: i64) -> Vec<Due> {
        let mut due = self.claims();
        due.extend(self.unburied());
        due.push(self.waiting(owed - due.iter().map(|it| it.units).sum::<i64>()));
        let total = |item| self.journal.total(item);
        let others = [
            ("Stakes", total(Item::Staked), "Each when its Claim's timelock ends."),
            (
                "Stake outputs",
                total(Item::StakeOutputs),
                "Each with the lot that it is used for, or on leaving.",
            ),
            ("Bond", units(self.me.bond), "On leaving."),
        ];
        due.extend(others.map(|(what, units, when)| undated(what, units, when.to_owned())));
        due.retain(|it| it.units != 0);
        due
    }

    fn claims(&self) -> Vec<Due> {
        let (params, is_prompt) = (self.state.params(), takes_promptly(self.state, self.id));
        let wait_blocks = if is_prompt { params.burial_blocks } else { params.take_blocks };
        let claim = |lot: &Lot| {
            let claim = self.state.claims_on(lot).find(|it| it.operator() == Some(self.id))?;
            let (LotStatus::Reserved(Reservation { take_connector, .. })
            | LotStatus::Released { take_connector, .. }) = claim
            else {
                return None;
            };
            let take_connector = self.journal.take_connector(take_connector);
            let is_taken = self.journal.has_promptly_taken(lot.output.outpoint)
                || take_connector.is_some_and(|it| it.spent.is_some());
            let due = take_connector.map_or(self.tip + 1, |it| it.mined) + u32::from(wait_blocks);
            (!is_taken).then(|| Due {
                what: format!("Claim on lot {}", lot.output.number),
                units: units(lot.output.value),
                block: Some(due.max(self.tip + 1)),
                when: format!("To the wallet {}.", self.wait(due)),
            })
        };
        let mut claims =
            Vec::from_iter(self.state.vault().claimed().filter_map(|(_, lot)| claim(lot)));
        claims.sort_by_key(|it| it.block);
        claims
    }

    fn unburied(&self) -> Option<Due> {
        let recent = self.journal.after(self.state.keelchain().buried.height.0);
        let payouts = Vec::from_iter(recent.filter(|it| it.credit() > 0));
        let buried = payouts.last()?.block + u32::from(self.state.params().burial_blocks) - 1;
        let when = format!("The last is buried {}, and can then back a claim.", self.wait(buried));
        Some(undated(
            "Payouts that aren't buried",
            payouts.iter().map(|it| it.credit()).sum(),
            when,
        ))
    }

    fn waiting(&self, credit: i64) -> Due {
        let state = self.state;
        let dearer = Amount::from_sat(credit.max(0).cast_unsigned() + 1)..=Amount::MAX;
        let larger =
            state.vault().free_worth(dearer).find(|(_, lot)| state.is_open_to(lot, self.id));
        let larger = larger.map(|(_, lot)| lot.output.value);
        let mut when = "Claimed once it pays for a lot that is worth the fees".to_owned();
        when +=
            &larger.map_or(".".to_owned(), |it| format!("; the next larger holds {}.", coins(it)));
        let wallet = Amount::from_sat(self.journal.total(Item::Wallet).max(0).cast_unsigned());
        let free = state.receipts_of(self.id).filter(|(_, it)| it.is_free());
        let wait_blocks =
            self.policy.idle_credit_blocks.saturating_add(state.params().burial_blocks.into());
        let cashed = free.map(|(_, it)| it.mined.0.saturating_add(wait_blocks)).min();
        let block = cashed.filter(|_| may_cash_idle_credit(state, self.id, wallet));
        when += &match block {
            Some(block) => format!(" Failing that, it is paid on Quay {}.", self.wait(block)),
            None => " Failing that, its node has a lot cut to fit. `ferryd operator cash` has it \
                     paid on Quay at any time."
                .to_owned(),
        };
        Due { what: "Credit that waits for a lot".to_owned(), units: credit, block, when }
    }

    fn wait(&self, until: u32) -> String {
        in_blocks(until.saturating_sub(self.tip))
    }

    pub fn exit(&self) -> Vec<String> {
        if !self.me.is_serving() {
            return vec![
                "Nothing holds it. `ferryd operator drain` and `withdraw` take out what is left."
                    .to_owned(),
            ];
        }
        let exit_blockers = self.state.exit_blockers_of(self.id);
        let first = match self.me.is_sitting() {
            true => {
                "It can take profit now, with `ferryd operator send`. If it left, its bond and \
                     stake outputs would wait for what follows."
            }
            false => "Its bond and stake outputs wait for what follows. Keep its node running.",
        };
        let counted = [
            (
                exit_blockers.payouts,
                "Payouts that could still be mined, until their batches are buried",
            ),
            (exit_blockers.receipts, "Receipts, which its node cashes once it has no lot to claim"),
            (exit_blockers.merges, "Merges that would send it credit, until they are buried"),
            (
                exit_blockers.stakes,
                "Stakes of claims whose lots have left the vault, until they are back",
            ),
            (exit_blockers.earlier_keys, "Earlier keys of its seat that are still leaving"),
            (
                exit_blockers.deposit_blocks as usize,
                "Blocks in which a deposit could still need its key",
            ),
        ];
        let counted = counted.into_iter().filter(|(count, _)| *count > 0);
        let counted = counted.map(|(count, what)| format!("{what}: {count}."));
        [first.to_owned()].into_iter().chain(self.tied_lots()).chain(counted).collect()
    }

    fn tied_lots(&self) -> Vec<String> {
        const FATES: [&str; 3] = [
            "Lots that no migration is likely to move, so that operators must front their value and claim them",
            "Lots that must be migrated to the remaining operators, who do that by themselves",
            "Lots that are being made, migrated or claimed now",
        ];
        let (stuck_lots, mut lots) = (StuckLots::new(self.state), FATES.map(|_| Vec::new()));
        for lot in self.state.lots_tying(self.id) {
            let fate = match lot.status {
                LotStatus::Free if stuck_lots.includes(lot) || stuck_lots.lacks_a_signer(lot) => 0,
                LotStatus::Free => 1,
                _ => 2,
            };
            lots[fate].push(lot.output);
        }
        let describe = |(fate, lots): (&str, Vec<tx_graph::Lot>)| {
            let value = coins(lots.iter().map(|it| it.value).sum());
            let named =
                Vec::from_iter(lots.iter().take(LOTS_NAMED).map(|it| it.number.to_string()));
            let more = if lots.len() > LOTS_NAMED { " and more" } else { "" };
            format!("{fate}: {}, holding {value} (numbers {}{more}).", lots.len(), named.join(", "))
        };
        FATES.into_iter().zip(lots).filter(|(_, lots)| !lots.is_empty()).map(describe).collect()
    }
}

fn undated(what: &str, units: i64, when: String) -> Due {
    Due { what: what.to_owned(), units, block: None, when }
}
