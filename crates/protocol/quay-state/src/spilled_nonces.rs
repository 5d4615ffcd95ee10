//! Spent nonces that a full account has no room for. See `journal/spilled-nonces.md`.
//!
//! Their own requests have expired, but a rival with the same nonce may live on. So they stay spent,
//! in a table of their own, for as long as the account would have kept them.

use crate::{AccountId, Nonce, Request, State};

/// How many spilled runs a block forgets. They cost less than as many transfers.
const FORGOTTEN_MAX: usize = 2_048;

impl State {
    /// Whether `nonce` is spent, though the account's row doesn't show it.
    pub(crate) fn has_spilled(&self, account: AccountId, nonce: Nonce) -> bool {
        let mut runs = self.spilled_nonces.range((account, Nonce(0))..=(account, nonce));
        runs.next_back().is_some_and(|(_, last)| nonce <= *last)
    }

    /// Takes the nonce and the fee of a request that is admitted.
    pub(crate) fn charge(&mut self, request: &Request) {
        let (time_ms, mut spilled) = (self.time_ms, None);
        self.change_account(request.account, |account| {
            spilled = account.nonces.spill_for(request.nonce);
            account.nonces.spend(request.nonce, request.expiry_s, time_ms);
            account.balance -= request.fee;
        });
        if let Some(run) = spilled {
            let key = (request.account, Nonce(run.first));
            self.spilled_nonces.insert(key, Nonce(run.last));
            self.spilled_order.insert((run.expiry, key), ());
        }
    }

    pub(crate) fn forget_spilled_nonces(&mut self) {
        let queue = self.spilled_order.iter().map(|(place, _)| *place);
        let due = queue.take_while(|(expiry, _)| expiry.has_no_rival_at(self.time_ms));
        for place @ (_, key) in Vec::from_iter(due.take(FORGOTTEN_MAX)) {
            self.spilled_order.remove(&place);
            self.spilled_nonces.remove(&key);
        }
    }
}
