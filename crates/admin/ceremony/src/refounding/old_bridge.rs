//! The old Quay's last states, and what they say that each script on Keelchain is.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Context, ensure};
use bitcoin::{ScriptBuf, Transaction, Txid};
use quay_state::{AccountId, State, bridge::Signers};
use tx_graph::{Claimant, EscapeKind, EscapeScript, OperatorId};

use super::chain::Chain;

/// What guards a coin of the old vault.
#[derive(Clone)]
pub(crate) enum Guard {
    Lot(Signers),
    EscapeOutput(EscapeScript),
}

/// A bridge that has halted for good.
pub(crate) struct OldBridge {
    /// The state that is kept, and then each other side's.
    pub sides: Vec<State>,
    /// Each with the first side that knows it, whose rosters its numbers refer to.
    pub(super) vault_scripts: HashMap<ScriptBuf, (usize, Guard)>,
    pub(super) baton_scripts: HashSet<ScriptBuf>,
    /// The account behind each operator's wallet and receipts.
    pub(super) operator_scripts: HashMap<ScriptBuf, AccountId>,
    /// The account behind each operator's stake outputs.
    pub(super) stake_scripts: HashMap<ScriptBuf, AccountId>,
}

/// The account of an operator's newest key.
pub(super) fn account_of(state: &State, operator: OperatorId) -> anyhow::Result<AccountId> {
    let row = state.operators.get(&state.rotated_to(operator));
    Ok(row.with_context(|| format!("the state lacks operator {operator}"))?.account)
}

impl OldBridge {
    pub fn new(sides: Vec<State>) -> anyhow::Result<Self> {
        ensure!(!sides.is_empty() && sides.iter().all(State::has_bridge), "there is no bridge");
        ensure!(
            !sides[0].params().veto_is_on(),
            "a bridge with the veto on can't be refounded, since its lots have no script path"
        );
        let (vault_scripts, baton_scripts, operator_scripts, stake_scripts) = Default::default();
        let mut old = Self {
            sides: Vec::new(),
            vault_scripts,
            baton_scripts,
            operator_scripts,
            stake_scripts,
        };
        for (side, state) in sides.iter().enumerate().rev() {
            old.learn_scripts(side, state)?;
        }
        Ok(Self { sides, ..old })
    }

    fn learn_scripts(&mut self, side: usize, state: &State) -> anyhow::Result<()> {
        let mut signers =
            HashSet::<_>::from_iter(state.lots.iter().map(|(_, it)| it.signers.clone()));
        for (&roster, version) in state.rosters.iter() {
            let Ok(context) = version.context() else { continue };
            self.baton_scripts.insert(context.baton().script_pubkey().into());
            for kind in EscapeKind::ALL {
                let script = context.escape_paths(kind).escape_output.script_pubkey().into();
                let guard = Guard::EscapeOutput(EscapeScript { roster, kind });
                self.vault_scripts.insert(script, (side, guard));
            }
            let operators = context.roster().operators.keys().copied().collect();
            signers.insert(Signers { roster, operators, substitutes: Vec::new() });
        }
        // Rosters that differ only in their FROST key share a script, and every run must pick the same.
        let mut signers = Vec::from_iter(signers);
        signers.sort_by_key(|it| it.roster);
        for signers in signers {
            let script = state.covenant(&signers)?.lot().script_pubkey().into();
            self.vault_scripts.insert(script, (side, Guard::Lot(signers)));
        }
        let context = state.latest_context();
        for (&id, _) in state.operators.iter() {
            let stake_script = context.stake_script(Claimant::Operator(id))?;
            self.stake_scripts.insert(stake_script.into(), account_of(state, id)?);
            for output in [context.wallet(id)?, context.receipt(id)?] {
                self.operator_scripts.insert(output.script_pubkey().into(), account_of(state, id)?);
            }
        }
        Ok(())
    }

    /// The state whose balances are kept.
    pub fn kept(&self) -> &State {
        &self.sides[0]
    }

    /// The scripts that lots are under today. Older ones may be all cheats' by now.
    pub fn lot_scripts(&self) -> anyhow::Result<BTreeSet<ScriptBuf>> {
        let mut scripts = BTreeSet::new();
        for state in &self.sides {
            scripts.insert(state.latest_context().covenant().lot().script_pubkey().into());
            for signers in HashSet::<_>::from_iter(state.lots.iter().map(|(_, it)| &it.signers)) {
                scripts.insert(state.covenant(signers)?.lot().script_pubkey().into());
            }
        }
        Ok(scripts)
    }

    /// The transactions that the kept state settled, and that `chain` lacks.
    pub async fn undone(&self, chain: &impl Chain) -> anyhow::Result<HashSet<Txid>> {
        let mut undone = HashSet::new();
        for &txid in self.kept().settled.iter().flat_map(|(_, it)| &it.txids) {
            if chain.mined(txid).await?.is_none() {
                undone.insert(txid);
            }
        }
        Ok(undone)
    }

    /// The operator that a Take or a Redeem pays, unless it chose an address outside its wallet.
    pub(super) fn payee(&self, transaction: &Transaction) -> Option<AccountId> {
        self.operator_scripts.get(&transaction.output.first()?.script_pubkey).copied()
    }
}
