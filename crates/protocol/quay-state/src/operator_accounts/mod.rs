//! What operators need to know of their own accounts and addresses, copied to a table that light
//! replicas hold.

mod rows;

pub use rows::OperatorAccount;
use tx_graph::{DepositTerms, OperatorId};

use crate::State;
use crate::bridge::{AddressId, Member};

impl State {
    /// One operator's row. It is the default until a block has ended with the operator in the state.
    pub fn operator_account(&self, operator: OperatorId) -> OperatorAccount {
        self.operator_accounts.get(&operator).copied().unwrap_or_default()
    }

    /// The terms of the address at which `operator` pays for migrations.
    pub fn migration_fee_terms(&self, operator: OperatorId) -> Option<DepositTerms> {
        let account = self.operators.get(&operator)?.account;
        Some(DepositTerms::new(account.0, self.key_of(Member::Operator(operator))?))
    }

    /// Brings every operator's row up to date, as a block ends. Naming an address takes a hash, so
    /// that is done only when one may have changed.
    pub(crate) fn copy_operator_accounts(&mut self) {
        let has_new_addresses = self.addresses.has_writes() || self.roster_id.has_writes();
        let changed = Vec::from_iter(self.operators.iter().filter_map(|(&id, operator)| {
            let old = self.operator_accounts.get(&id);
            let fee_address = match old {
                Some(old) if !has_new_addresses => old.fee_address,
                _ => self.open_fee_address(id),
            };
            let new = OperatorAccount { balance: self.balance(&operator.account), fee_address };
            (old != Some(&new)).then_some((id, new))
        }));
        for (id, row) in changed {
            self.operator_accounts.insert(id, row);
        }
    }

    fn open_fee_address(&self, operator: OperatorId) -> Option<AddressId> {
        let id = AddressId::of(self.roster_id(), &self.migration_fee_terms(operator)?);
        self.addresses.contains(&id).then_some(id)
    }
}
