//! A balance under the sequencers' certificate.

use anyhow::ensure;
use quay_proof::ProvenRead;
use quay_state::{Account, AccountId, Expiry, Nonces, PaymentCounts, codec, keys};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::history::History;

const DAY_S: u32 = 86_400;

/// An account's balance after one block of Quay. The one at height 0 comes before all history.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub(crate) struct Checkpoint {
    pub height: u64,
    pub time_ms: u64,
    pub balance: u64,
    /// The certified header and the Merkle path of the account's row.
    #[schema(value_type = Option<Object>, required)]
    proof: Option<ProvenRead>,
}

impl Checkpoint {
    pub async fn now(history: &History, account: AccountId) -> anyhow::Result<Self> {
        let proof = history.quay.prove(vec![keys::accounts(&account).bytes().clone()]).await?;
        Self::shown_by(proof, history, account)
    }

    fn shown_by(proof: ProvenRead, history: &History, account: AccountId) -> anyhow::Result<Self> {
        let row = proof.verify_one(&*history.quay.succession(), &keys::accounts(&account))?;
        ensure!(history.believes(&proof.head), "the sequencers who certified it have retired");
        let (header, balance) = (&proof.head.header, row.map(|it: Account| it.balance.to_sat()));
        let (height, time_ms) = (header.height.0, header.time_ms);
        Ok(Self { height, time_ms, balance: balance.unwrap_or(0), proof: Some(proof) })
    }

    /// Fails unless its proof shows its figures.
    pub fn verify(&self, history: &History, account: AccountId) -> anyhow::Result<()> {
        let shown = self.proof.clone().map(|proof| Self::shown_by(proof, history, account));
        ensure!(shown.transpose()?.unwrap_or_default() == *self, "a balance is not the proven one");
        Ok(())
    }

    /// How many nonces the account has spent since `earlier`, at least.
    pub(super) fn requests_since(&self, earlier: &Self) -> u64 {
        let spent = |it: &Self| it.nonces().map_or(0, |it| it.count());
        spent(self).saturating_sub(spent(earlier))
    }

    /// Whether that may be too few, because the account has forgotten old nonces meanwhile.
    pub(super) fn has_forgotten_since(&self, earlier: &Self) -> bool {
        has_forgotten(earlier.nonces().as_ref(), self.nonces().as_ref())
    }

    /// Whether the account could have been made after this, and then used, emptied and deleted, which
    /// leaves no nonce to count. Every deleted account's requests had expired by `deleted_until`.
    pub(super) fn may_hide_a_life(&self, deleted_until: Option<Expiry>) -> bool {
        self.nonces().is_none() && deleted_until.is_some_and(|it| it.time_ms() > self.time_ms)
    }

    fn row(&self) -> Option<Account> {
        codec::decode(self.proof.as_ref()?.values.first()?.value.as_ref()?).ok()
    }

    fn nonces(&self) -> Option<Nonces> {
        Some(self.row()?.nonces)
    }

    /// The account's counts of payments, unless it has no row.
    pub(super) fn counts(&self) -> Option<PaymentCounts> {
        Some(self.row()?.counts)
    }

    /// Whether the account's row is the same, so that nothing has come in or gone out.
    pub(super) fn has_row_of(&self, other: &Self) -> bool {
        let row = |it: &Self| it.proof.as_ref()?.values.first()?.value.clone();
        row(self).is_some() && row(self) == row(other)
    }
}

fn has_forgotten(earlier: Option<&Nonces>, later: Option<&Nonces>) -> bool {
    match (earlier.map(Nonces::known_from), later.map(Nonces::known_from)) {
        // A new account knows from the start of a day, and one that forgets from the end of a request.
        (None, Some(known_from)) => !known_from.0.is_multiple_of(DAY_S),
        (earlier, later) => earlier != later,
    }
}

#[cfg(test)]
mod tests {
    use quay_state::Nonce;

    use super::*;

    #[test]
    fn no_row_vouches_for_a_gap_only_if_no_account_that_was_used_since_is_deleted() {
        let absent = Checkpoint { time_ms: Expiry(5 * DAY_S).time_ms(), ..<_>::default() };
        let deletions = [None, Some(Expiry(5 * DAY_S)), Some(Expiry(6 * DAY_S))];
        assert_eq!(deletions.map(|it| absent.may_hide_a_life(it)), [false, false, true]);
    }

    #[test]
    fn nonces_vouch_for_no_gap_once_old_ones_are_forgotten() {
        let mut earlier = Nonces::default();
        (0..16).for_each(|run| earlier.spend(Nonce(2 * run), Expiry(100), 0));
        for (days, has) in [(1, false), (31, true)] {
            let (mut later, now) = (earlier.clone(), Expiry(days * DAY_S));
            later.spend(Nonce(99), Expiry(now.0 + 100), now.time_ms());
            assert_eq!(later.count() < 17, has);
            for earlier in [None, Some(&earlier)] {
                assert_eq!(has_forgotten(earlier, Some(&later)), has);
            }
        }
        assert!(has_forgotten(Some(&earlier), None));
    }
}
