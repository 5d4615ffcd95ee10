//! Requests that several owners sign, each in its own time.

use std::{collections::BTreeMap, time::Duration};

use bitcoin::{Amount, secp256k1::rand};
use quay_state::{
    AccountId, Action, Authorization, Expiry, Nonce, Nonces, Policy, Request, keys, lock_fee,
    payments_fee, policy_fee, signatures_fee, transfer_fee,
};

use crate::{Bridge, Error};

/// What one of a wallet's actions costs with one signature and no key, where a transfer costs `usual`.
pub(crate) fn least_fee(usual: Amount, action: &Action) -> Amount {
    match action {
        Action::Transfer { memo, .. } | Action::CloseInvoice { code: memo } => {
            transfer_fee(usual, memo)
        }
        Action::SetPolicy(policy) => policy_fee(usual, policy),
        Action::PayMany { payments } => payments_fee(usual, payments),
        Action::Lock(terms) => lock_fee(usual, &terms.memo),
        Action::Decline { .. } => usual,
        Action::Bridge(action) if action.withdrawing().is_some() => usual,
        _ => Amount::ZERO,
    }
}

impl Bridge {
    /// The keys that act for an account now.
    pub async fn policy(&self, account: AccountId) -> Result<Policy, Error> {
        let row = self.quay.read(&keys::policies(&account)).await?.value;
        Ok(row.unwrap_or(Policy::of_one_key(account)))
    }

    /// An unsigned request for the account's owners to [approve](quay_state::AccountKey::approve).
    /// Its fee is the least for as many signatures as the account's policy needs.
    pub async fn propose(
        &self,
        account: AccountId,
        action: Action,
        lifetime: Duration,
    ) -> Result<Request, Error> {
        let usual = self.quay.network().fee;
        let spent = self.quay.account(&account).await?.value.nonces;
        let row = self.quay.read(&keys::policies(&account)).await?;
        let policy = row.value.unwrap_or(Policy::of_one_key(account));
        let fee = match least_fee(usual, &action) {
            Amount::ZERO => Amount::ZERO,
            fee => fee + signatures_fee(usual, policy.threshold.into()),
        };
        let nonce = match action {
            Action::SetPolicy(_) => self.nonce_to_replace(account, &policy, &spent).await?,
            _ => Nonce::for_owners(rand::random()),
        };
        let now_ms = quay_client::wall_clock_ms().max(row.evidence.head.header.time_ms);
        let expiry_s = Expiry::after(now_ms, lifetime);
        Ok(Request { account, nonce, expiry_s, fee, action, signature: Authorization::default() })
    }

    /// All proposals to replace one policy share a nonce, so only one of them lands. Each names every
    /// key, and a second would undo the first.
    async fn nonce_to_replace(
        &self,
        account: AccountId,
        policy: &Policy,
        spent: &Nonces,
    ) -> Result<Nonce, Error> {
        let mut nonce = policy.nonces_to_replace().start;
        // The account may have had this policy before.
        loop {
            while spent.is_spent(nonce) {
                nonce.0 += 1;
            }
            match self.quay.read(&keys::spilled_nonces(&(account, nonce))).await?.value {
                Some(last) => nonce.0 = last.0 + 1,
                None => return Ok(nonce),
            }
        }
    }

    /// `request` with just the signatures that Quay wants, out of any that its `copies` have.
    pub async fn complete(&self, request: &Request, copies: &[Request]) -> Result<Request, Error> {
        let policy = self.policy(request.account).await?;
        let signed_by = |keys| Request { signature: Authorization::Keys(keys), ..request.clone() };
        let good = copies.iter().flat_map(Request::signatures).filter(|it| {
            policy.owners.contains(&it.key)
                && signed_by(vec![*it]).is_signed(self.quay.network().id)
        });
        let good = BTreeMap::from_iter(good.map(|it| (it.key, it)));
        let (got, needed) = (good.len(), policy.threshold.into());
        if got < needed {
            return Err(Error::TooFewSignatures { got, needed });
        }
        Ok(signed_by(good.into_values().take(needed).collect()))
    }
}
