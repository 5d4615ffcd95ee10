//! A balance under the sequencers' certificate.

use anyhow::ensure;
use quay_proof::ProvenRead;
use quay_state::{Account, AccountId, codec, keys};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::history::History;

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
        let spent = |it: &Self| {
            let row = it.proof.as_ref()?.values.first()?.value.as_ref()?;
            Some(codec::decode::<Account>(row).ok()?.nonces.count())
        };
        spent(self).unwrap_or(0).saturating_sub(spent(earlier).unwrap_or(0))
    }

    /// Whether the balance and the spent nonces are the same. Nothing has then been paid out, and so
    /// nothing has come in.
    pub(super) fn has_row_of(&self, other: &Self) -> bool {
        let row = |it: &Self| it.proof.as_ref()?.values.first()?.value.clone();
        row(self).is_some() && row(self) == row(other)
    }
}
