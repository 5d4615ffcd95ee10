//! Whether an account is an operator's, which the tallies ask of both sides of every payment.

use std::{collections::BTreeSet, sync::Arc};

use tx_graph::OperatorId;

use crate::{AccountId, Table, bridge::Operator};

/// The accounts in one version of the `operators` table. It is derived from that table, and is no row.
#[derive(Default)]
pub struct OperatorIndex {
    indexed: Table<OperatorId, Operator>,
    accounts: BTreeSet<AccountId>,
}

impl OperatorIndex {
    /// Whether one of `operators` has `account`. It takes a pass over them only if they have changed.
    pub(super) fn has(
        self: &mut Arc<Self>,
        operators: &Table<OperatorId, Operator>,
        account: AccountId,
    ) -> bool {
        if !operators.is_clone_of(&self.indexed) {
            let accounts = operators.iter().map(|(_, it)| it.account).collect();
            *self = Arc::new(Self { indexed: operators.clone(), accounts });
        }
        self.accounts.contains(&account)
    }
}
