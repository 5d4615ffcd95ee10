//! Whether an account is an operator's, which the tallies ask of both sides of every payment.

use std::{collections::BTreeSet, sync::Arc};

use tx_graph::OperatorId;

use crate::{AccountId, State, Table, bridge::Operator};

/// The accounts in one version of the `operators` table. It is derived from that table, and is no row.
#[derive(Default)]
pub struct OperatorIndex {
    indexed: Table<OperatorId, Operator>,
    accounts: BTreeSet<AccountId>,
}

impl State {
    /// Says what [`State::operator_of`] does, without a pass over the operators.
    pub(super) fn is_operators(&mut self, account: AccountId) -> bool {
        if !self.operators.is_clone_of(&self.operator_index.indexed) {
            let accounts = self.operators.iter().map(|(_, it)| it.account).collect();
            self.operator_index =
                Arc::new(OperatorIndex { indexed: self.operators.clone(), accounts });
        }
        self.operator_index.accounts.contains(&account)
    }
}
