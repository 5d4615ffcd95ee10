//! Quay's part of a lot's graph: the way out when every operator is gone.
//!
//! A lot's Escapes form a chain: the Veto of each makes the stake output of the next. So spares take
//! no more of Quay's stake outputs, and only one Escape of a lot is ever open.

use bitcoin::{Amount, XOnlyPublicKey};
use serde::{Deserialize, Serialize};
use signing::{Message, Signature};

use crate::{
    Coin, Context, Covenant, Draft, Error, EscapeKind, Lot,
    output::EscapeConnector,
    transaction::{escape, quay_claim, veto},
};

/// The covenant's signatures for Quay's claim on one lot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EscapeSignatures {
    /// On the Escape's lot input.
    pub escape: Signature,
    /// On the veto that any one operator can complete.
    pub veto: Signature,
}

/// Quay's claim on a lot, its Escape, and the veto that stops it.
#[derive(Clone, Debug)]
pub struct EscapeGraph {
    covenant_key: XOnlyPublicKey,
    lot: Lot,
    kind: EscapeKind,
    connector: EscapeConnector,
    claim: Draft,
    take_connector: Coin,
    escape: Draft,
    veto: Draft,
}

impl EscapeGraph {
    /// A lot's Escapes, in the order of their use. Costs one tweak for all of them.
    ///
    /// `context` and `covenant` are those that the lot was made under. `stake_context` is that of
    /// its stake output, which changes who signs the first claim, and nothing that the covenant signs.
    pub fn all(
        context: &Context,
        covenant: &Covenant,
        lot: &Lot,
        (stake_context, stake_output): (&Context, Coin),
    ) -> Result<Vec<Self>, Error> {
        let (params, mut left) = (context.params(), stake_output.value);
        if ![params.escape_stake(), params.quay_stake_size()].contains(&left) {
            return Err(Error::StakeSize(left));
        }
        let kind = EscapeKind::of(params, left);
        let connector = EscapeConnector::new(context, covenant, lot, kind)?;
        let spare = &context.escape_paths(kind).stake_output;
        let mut next = Some(stake_context.escape_paths(kind).stake_output.spend(stake_output));
        let mut all = Vec::new();
        while let Some(stake_output) = next.take() {
            let claim = quay_claim::draft(context, lot, stake_output, &connector)?;
            let take_connector = claim
                .coin(quay_claim::TAKE_CONNECTOR_VOUT)
                .expect("Quay's claim has an Escape connector");
            let (sealed, vetoed) =
                (connector.spend_by_seal(take_connector), connector.spend_by_veto(take_connector));
            left -= params.escape_stake();
            let veto = if left == Amount::ZERO {
                veto::draft(vetoed)?
            } else {
                let veto = veto::leaving(spare.holding(left), vetoed)?;
                next = veto.coin(veto::SPARE_VOUT).map(|coin| spare.spend(coin));
                veto
            };
            all.push(Self {
                covenant_key: covenant.key(),
                lot: *lot,
                kind,
                connector: connector.clone(),
                claim,
                take_connector,
                escape: escape::draft(context, covenant, (lot, kind), sealed)?,
                veto,
            });
        }
        Ok(all)
    }

    /// Which scripts its outputs have.
    pub fn kind(&self) -> EscapeKind {
        self.kind
    }

    /// Quay's claim. The seal alone signs it.
    pub fn claim(&self) -> &Draft {
        &self.claim
    }

    /// The claim's Escape connector.
    pub fn take_connector(&self) -> Coin {
        self.take_connector
    }

    /// The output in which the Escape leaves the lot.
    pub fn escape_output(&self) -> Coin {
        self.escape.coin(escape::ESCAPE_OUTPUT_VOUT).expect("an Escape has an escape output")
    }

    /// The Escape before it is signed, for its id and what the seal signs.
    pub fn escape_draft(&self) -> &Draft {
        &self.escape
    }

    /// The Escape. It still needs the seal.
    pub fn escape(&self, signatures: &EscapeSignatures) -> Result<Draft, Error> {
        self.escape.clone().attach(&self.covenant_key, &[signatures.escape])
    }

    /// The same Escape, to be signed by the recovery leaf's keys in place of the seal.
    pub fn escape_by_recovery(
        &self,
        context: &Context,
        covenant: &Covenant,
        signatures: &EscapeSignatures,
    ) -> Result<Draft, Error> {
        let connector = self.connector.spend_by_recovery(self.take_connector)?;
        let escape = escape::draft(context, covenant, (&self.lot, self.kind), connector)?;
        escape.attach(&self.covenant_key, &[signatures.escape])
    }

    /// The veto. Any one operator of the lot's roster still has to sign it.
    pub fn veto(&self, signatures: &EscapeSignatures) -> Result<Draft, Error> {
        self.veto.clone().attach(&self.covenant_key, &[signatures.veto])
    }

    /// What the covenant signs: the Escape, then its veto.
    pub fn messages(&self) -> Vec<Message> {
        [&self.escape, &self.veto]
            .iter()
            .flat_map(|draft| draft.messages(&self.covenant_key))
            .collect()
    }

    /// Checks this part's signatures.
    pub fn verify(&self, signatures: &EscapeSignatures) -> Result<(), Error> {
        Ok(signing::verify(
            &self.covenant_key,
            &self.messages(),
            &[signatures.escape, signatures.veto],
        )?)
    }
}
