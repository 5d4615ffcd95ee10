//! A Sweep plan as one signer has derived and checked it, kept while Quay has it open for signing.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use bitcoin::TxOut;
use parking_lot::Mutex;
use quay_state::{
    State,
    bridge::{KeelBlockId, SweepPlan},
};
use tx_graph::{Coin, Draft};

use crate::{Answer, Feed, Part, Refusal, Task, checks, part::graph_task, session::Session};

/// Worked out by the first call that needs it.
pub(crate) type Derived<T> = OnceLock<Result<T, Refusal>>;

type Tips = (Option<KeelBlockId>, params::KeelHeight);

/// What this signer has derived of one plan. Nothing costly is done twice: the oldest plan's calls
/// go first, so its coordinator could otherwise keep the signer from every later plan.
pub(crate) struct Work {
    pub(crate) plan: Arc<SweepPlan>,
    /// The Sweep's outputs, in the order of the plan's lots.
    pub(crate) lots: Vec<Coin>,
    pub(crate) last_deposit: (Coin, TxOut),
    /// It takes a tweak for each deposit, so a member that signs only graphs never derives it.
    sweep: Derived<Draft>,
    parts: BTreeMap<Part, Progress>,
    /// Stored graphs never change, so one verdict on them serves every call.
    graphs_valid: Derived<()>,
    pub(crate) graphs_kept: Derived<()>,
    /// The result of [`checks::plan_fits_chain`], and the view's tip and Quay's when it was last run.
    fit: Mutex<Option<(Tips, Result<(), Refusal>)>>,
    /// A Keelchain tip at which the view showed every deposit.
    all_seen_at: Mutex<Option<KeelBlockId>>,
    pub(crate) rescue: Derived<Answer>,
    pub(crate) seal: Derived<Answer>,
}

#[derive(Default)]
pub(crate) struct Progress {
    task: Derived<Task>,
    /// Set once the signer's store has noted this graph on its disk.
    pub(crate) noted: OnceLock<()>,
    pub(crate) session: Mutex<Session>,
}

impl Work {
    pub(crate) fn new(state: &State, plan: &Arc<SweepPlan>) -> Result<Self, Refusal> {
        checks::signers_suffice(state, &plan.signers)?;
        let contexts = |roster| state.context(roster).ok().map(Arc::as_ref);
        let lots = plan.sweep.lot_coins(&*state.covenant(&plan.signers)?, contexts)?;
        checks::lots_match(state, plan, &lots)?;
        let parts = plan.lots.iter().copied().map(Part::Graph).chain(Part::of_sweep(state, plan));
        let parts = parts.map(|part| (part, Progress::default())).collect();
        let (sweep, graphs_valid, graphs_kept, fit, all_seen_at, rescue, seal) = Default::default();
        Ok(Self {
            plan: plan.clone(),
            lots,
            last_deposit: checks::last_deposit(state, plan)?,
            sweep,
            parts,
            graphs_valid,
            graphs_kept,
            fit,
            all_seen_at,
            rescue,
            seal,
        })
    }

    pub(crate) fn sweep(&self, state: &State) -> Result<&Draft, Refusal> {
        let derive = || {
            let sweep = state.sweep_draft(&self.plan)?;
            // `state` is a later one than the lots were checked in.
            let is_same = sweep.coin(0) == self.lots.first().copied();
            is_same.then_some(sweep).ok_or(Refusal::WrongLots)
        };
        self.sweep.get_or_init(derive).as_ref().map_err(Clone::clone)
    }

    pub(crate) fn progress(&self, part: Part) -> Result<&Progress, Refusal> {
        self.parts.get(&part).ok_or(Refusal::NotMine)
    }

    pub(crate) fn task(&self, state: &State, part: Part) -> Result<&Task, Refusal> {
        let task = self.progress(part)?.task.get_or_init(|| match part {
            Part::Graph(lot) => graph_task(state, lot),
            _ => part.task(state, &self.plan, self.sweep(state)?),
        });
        task.as_ref().map_err(Clone::clone)
    }

    /// [`checks::unseen_deposits`], which each of a seal's many pieces asks for.
    pub(crate) fn unseen_deposits(&self, feed: &Feed, sweep: &Draft) -> Vec<(Coin, TxOut)> {
        let (mut all_seen_at, view) = (self.all_seen_at.lock(), feed.view());
        if all_seen_at.is_some() && *all_seen_at == view.tip() {
            return Vec::new();
        }
        let unseen = checks::unseen_deposits(&view, &self.plan, sweep);
        *all_seen_at = view.tip().filter(|_| unseen.is_empty());
        unseen
    }

    /// The checks that come before every signature on a Sweep, whichever path it is for: Quay holds
    /// a valid graph for each lot, and the plan fits this node's view of Keelchain.
    pub(crate) fn check_sweep(&self, state: &State, feed: &Feed) -> Result<(), Refusal> {
        let lots = &self.plan.lots;
        if let Some(lot) = lots.iter().find(|lot| !state.graphs.contains(lot)) {
            return Err(Refusal::GraphNotStored(*lot));
        }
        let check = |lot: &_| match self.task(state, Part::Graph(*lot))? {
            Task::Covenant(batch) => checks::graph_is_valid(state, *lot, batch),
            Task::Seal(_) => Err(Refusal::GraphInvalid(*lot)),
        };
        self.graphs_valid.get_or_init(|| lots.iter().try_for_each(check)).clone()?;
        let sweep = self.sweep(state)?;
        let (mut fit, view) = (self.fit.lock(), feed.view());
        checks::view_is_current(state, &view)?;
        checks::view_has_reached(state, &view, &self.plan)?;
        let tips = (view.tip(), state.tip());
        fit.take_if(|(at, _)| *at != tips);
        let check = || (tips, checks::plan_fits_chain(state, &view, &self.plan, sweep));
        fit.get_or_insert_with(check).1.clone()
    }
}
