//! The ids that requests had in release 0.1.0. Its blocks and its wallets' files name requests by them.

use bitcoin::Amount;

use crate::{AccountId, Action, Digest, Request, RequestId};

impl Request {
    /// The id of a request of rules 2, which had a salt in place of an expiry.
    pub fn salted_id(
        account: &AccountId,
        nonce: u64,
        fee: Amount,
        action: &Action,
        salt: u32,
    ) -> RequestId {
        let terms = (account, nonce, fee, action);
        RequestId(match salt {
            0 => Digest::of("quay/request", &terms).0,
            _ => Digest::of("quay/request", &(terms, salt)).0,
        })
    }
}
