//! What the sequencers, the honest operators and the watcher do between two blocks. They send it
//! all to the mempool, where the adversary sees it first.

use bitcoin::Transaction;
use quay_state::bridge::{Approval, BridgeAction, Member};
use tx_graph::{Draft, OperatorId};

use crate::{game::Game, hoard::Kind, rules::CHEATS};

/// A Payout or a Release takes two: one to ask for it and one to send it.
const ROUNDS_MAX: usize = 4;

impl Game {
    pub(crate) fn work(&mut self) {
        self.hoard.note_watches(&self.crew.world.state);
        self.sign_plans();
        self.send_quays_own();
        self.crew.world.store_take_seals();
        self.watch.round(&mut self.crew);
        for _ in 0..ROUNDS_MAX {
            let has_acted = self.crew.act();
            self.overhear();
            if !has_acted {
                break;
            }
        }
        self.harvest();
    }

    fn overhear(&mut self) {
        let mempool = self.crew.world.keelchain.mempool();
        if mempool.entries().all(|it| self.hoard.has(&it.transaction.txid)) {
            return;
        }
        self.hoard.note_watches(&self.crew.world.state);
        // The hoard is searched in order, so parents go first.
        let mut waiting = Vec::from_iter(mempool.entries().map(|it| &it.transaction));
        waiting.sort_by_cached_key(|it| mempool.with_ancestors([it.txid]).len());
        waiting.into_iter().for_each(|it| self.hoard.overhear(it));
    }

    fn sign_plans(&mut self) {
        // Quay approves no Sweep after a rogue seal.
        while let Some(id) = { self.world().state.signing_plans().next() }
            && !self.world().state.has_rogue_seal()
        {
            let world = &mut self.crew.world;
            let plan = world.state.plans.get(&id).unwrap().clone();
            let sweep = world.sign_plan(id);
            let coordinator = world.holder(plan.coordinator);
            let cheats = CHEATS.map(|id| Member::Operator(OperatorId(id)));
            let refuser = plan.awaits().find(|it| plan.migration.is_some() && cheats.contains(it));
            if let Some(cheat) = refuser.filter(|_| self.rules.refuses_migrations) {
                world.strike(plan.coordinator.0, &[cheat]);
                self.hoard.keep("a migration that a cheat kept", sweep);
                continue;
            }
            world.ask(coordinator, BridgeAction::SweepSent { plan: id }).unwrap();
            let kind = match (&plan.migration, plan.sweep.rescuer_of_lots()) {
                (None, _) => "a Sweep",
                (Some(_), None) => "a migration",
                (Some(_), Some(_)) => "a migration by rescue",
            };
            self.send(kind, sweep);
        }
    }

    pub(crate) fn send_quays_own(&mut self) {
        for approval in self.world().state.own_approvals() {
            let drafts = self.world().state.approved(approval).unwrap_or_default();
            let last = drafts.len().saturating_sub(1);
            for (nth, draft) in drafts.into_iter().enumerate() {
                let kind = match approval {
                    Approval::Attempt { .. } if draft.unsigned().input.len() > 1 => {
                        "an escape payout"
                    }
                    Approval::Attempt { .. } => "a Void",
                    _ if nth == last => "an Escape",
                    _ if nth + 1 == last => "Quay's claim",
                    _ => crate::hoard::PLAIN,
                };
                self.seal_and_send(kind, draft);
            }
        }
    }

    fn seal_and_send(&mut self, kind: Kind, draft: Draft) {
        let (keelchain, txid) = (&self.world().keelchain, draft.txid());
        if keelchain.chain().transaction(&txid).is_none()
            && keelchain.mempool().get(&txid).is_none()
        {
            let sealed = self.hoard.body(&txid).cloned();
            let seal = || self.world().cast.seal(draft).unwrap().finish().unwrap();
            self.send(kind, sealed.unwrap_or_else(seal));
        }
    }

    pub(crate) fn send(&mut self, kind: Kind, transaction: Transaction) {
        self.hoard.keep(kind, transaction.clone());
        let _too_early_or_outbid = self.crew.world.keelchain.submit(transaction);
    }
}
