//! Who sits on the bridge, and the scripts that follow from their keys.

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock},
};

use graph::{Context, Covenant, OperatorId, Roster, RosterId};
use params::Params;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{SequencerIndex, State};

/// Each pattern of absences has a covenant of its own, so the ones remembered need a bound.
const COVENANTS_KEPT: usize = 256;

/// The makers of a lot's covenant.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signers {
    /// The roster that they are from.
    pub roster: RosterId,
    /// All of its operators, less the benched ones.
    pub operators: Vec<OperatorId>,
    /// A quorum of sequencers if any operator is missing, and otherwise nobody.
    pub stand_ins: Vec<SequencerIndex>,
}

/// One roster. The row alone is enough to derive its addresses and graphs.
#[derive(Debug, Serialize, Deserialize)]
pub struct Sitting {
    roster: Roster,
    params: Params,
    #[serde(skip)]
    context: OnceLock<Result<Arc<Context>, graph::Error>>,
    #[serde(skip)]
    covenants: Mutex<HashMap<Signers, Arc<Covenant>>>,
}

impl Sitting {
    /// A roster under these settings.
    pub fn new(roster: Roster, params: Params) -> Self {
        Self { roster, params, context: OnceLock::new(), covenants: Mutex::default() }
    }

    /// The keys.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// The roster's scripts, derived once. It fails if too few operators are left to run a bridge.
    pub fn context(&self) -> Result<&Arc<Context>, graph::Error> {
        let derive = || Context::new(self.roster.clone(), self.params.clone()).map(Arc::new);
        self.context.get_or_init(derive).as_ref().map_err(Clone::clone)
    }

    /// The covenant of some of this roster's members.
    pub fn covenant(&self, signers: &Signers) -> Result<Arc<Covenant>, graph::Error> {
        if let Some(covenant) = self.covenants.lock().get(signers) {
            return Ok(covenant.clone());
        }
        let Roster { operators, sequencers, .. } = &self.roster;
        let operators = signers
            .operators
            .iter()
            .map(|id| operators.get(id).copied().ok_or(graph::Error::UnknownOperator(*id)));
        let stand_ins = signers.stand_ins.iter().map(|SequencerIndex(index)| {
            let key = sequencers.get(usize::from(*index)).copied();
            key.ok_or(graph::Error::UnknownSequencer((*index).into()))
        });
        let keys = operators.chain(stand_ins).collect::<Result<Vec<_>, _>>()?;
        let covenant = Arc::new(Covenant::new(self.context()?, keys)?);
        let mut covenants = self.covenants.lock();
        if covenants.len() >= COVENANTS_KEPT {
            covenants.clear();
        }
        covenants.insert(signers.clone(), covenant.clone());
        Ok(covenant)
    }
}

impl State {
    /// The roster that new addresses and lots are made under.
    pub fn roster_id(&self) -> RosterId {
        *self.roster_id.get(&()).expect("a bridge is founded with a roster")
    }

    /// A roster, past or present.
    pub fn sitting(&self, roster: RosterId) -> Result<&Sitting, graph::Error> {
        self.rosters.get(&roster).map(Arc::as_ref).ok_or(graph::Error::UnknownRoster(roster))
    }

    /// A roster's scripts.
    pub fn context(&self, roster: RosterId) -> Result<&Arc<Context>, graph::Error> {
        self.sitting(roster)?.context()
    }

    /// The first roster's scripts. Every operator that ever sat is in it, so it serves for all that
    /// doesn't depend on a covenant: batons, seals, wallets, receipts and seeds.
    pub fn founding_context(&self) -> &Arc<Context> {
        self.context(RosterId::default()).expect("founding checks the first roster")
    }

    /// The covenant of these signers.
    pub fn covenant(&self, signers: &Signers) -> Result<Arc<Covenant>, graph::Error> {
        self.sitting(signers.roster)?.covenant(signers)
    }

    /// The operators that have not been ejected.
    pub fn sitting_operators(&self) -> impl Iterator<Item = OperatorId> {
        self.operators.iter().filter(|(_, operator)| !operator.ejected).map(|(id, _)| *id)
    }

    /// Starts a roster without the ejected operators.
    pub(super) fn reseat(&mut self) {
        let mut roster = self.founding_context().roster().clone();
        roster.operators.retain(|id, _| self.sitting_operators().any(|sitting| sitting == *id));
        let (id, sitting) =
            (RosterId(self.roster_id().0 + 1), Sitting::new(roster, self.params().clone()));
        self.rosters.insert(id, Arc::new(sitting));
        self.roster_id.insert((), id);
    }
}
