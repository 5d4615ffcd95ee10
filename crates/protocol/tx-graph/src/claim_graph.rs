//! One operator's part of a lot's graph: all that its owner, or a watcher of its claim, needs.

use bitcoin::{FeeRate, Script, Transaction, XOnlyPublicKey};
use serde::{Deserialize, Serialize};
use signing::{Message, Signature};

use crate::{
    Coin, Context, Covenant, Draft, Error, Input, Lot, OperatorId,
    output::TakeConnector,
    transaction::{RELEASE_CONNECTOR_VOUT, TAKE_CONNECTOR_VOUT, challenge, claim, take, veto},
};

/// The covenant's signatures for one operator's claim on one lot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimSignatures {
    /// On the Take's lot input.
    pub take: Signature,
    /// On the Challenge's Take connector and Release connector.
    pub challenge: [Signature; 2],
    /// On the Veto, if the veto is on.
    pub veto: Option<Signature>,
}

impl ClaimSignatures {
    /// In the order of [`ClaimGraph::messages`].
    pub(crate) fn in_order(&self) -> impl Iterator<Item = Signature> + use<> {
        [self.take].into_iter().chain(self.challenge).chain(self.veto)
    }
}

/// An operator's Claim on a lot, and the transactions that can follow it.
#[derive(Clone, Debug)]
pub struct ClaimGraph {
    operator: OperatorId,
    covenant_key: XOnlyPublicKey,
    claim: Draft,
    take_connector: Coin,
    take_connector_output: TakeConnector,
    release_connector: Coin,
    challenge: Draft,
    veto: Option<Draft>,
    take_inputs: [Input; 2],
    /// The Take with placeholder outputs, which neither the covenant's signature nor the seal
    /// covers.
    any_take: Draft,
    release_input: Input,
}

impl ClaimGraph {
    /// Builds `operator`'s part of the graph. `context` and `covenant` are those that the lot was
    /// made under. Costs one taproot tweak.
    pub fn new(
        context: &Context,
        covenant: &Covenant,
        lot: &Lot,
        operator: OperatorId,
        stake_output: Coin,
    ) -> Result<Self, Error> {
        if !context.roster().operators.contains_key(&operator) {
            return Err(Error::UnknownOperator(operator));
        }
        let (params, release_connector_output) = (context.params(), covenant.release_connector());
        let take_connector_output = TakeConnector::new(context, covenant, lot, operator)?;
        let claim =
            claim::draft(context, covenant, lot, (operator, stake_output), &take_connector_output)?;
        let [take_connector, release_connector] = [TAKE_CONNECTOR_VOUT, RELEASE_CONNECTOR_VOUT]
            .map(|vout| claim.coin(vout).expect("a Claim has two outputs"));
        let take_inputs = take::inputs(
            params,
            covenant,
            lot,
            take_connector_output.spend_in_take(take_connector),
        );
        Ok(Self {
            operator,
            covenant_key: covenant.key(),
            challenge: challenge::draft(
                params,
                take_connector_output.spend_by_covenant(take_connector),
                release_connector_output.spend_by_covenant(release_connector),
            )?,
            veto: take_connector_output
                .spend_by_veto(take_connector)
                .map(veto::draft)
                .transpose()?,
            any_take: take::draft(
                &take_inputs,
                context.wallet(operator)?.script_pubkey(),
                FeeRate::ZERO,
            )?,
            release_input: release_connector_output.spend_by_seal(release_connector),
            take_inputs,
            claim,
            take_connector,
            take_connector_output,
            release_connector,
        })
    }

    /// Who claims.
    pub fn operator(&self) -> OperatorId {
        self.operator
    }

    /// The Claim. The operator alone signs it.
    pub fn claim(&self) -> &Draft {
        &self.claim
    }

    /// The Claim's Take connector.
    pub fn take_connector(&self) -> Coin {
        self.take_connector
    }

    /// The Claim's Release connector.
    pub fn release_connector(&self) -> Coin {
        self.release_connector
    }

    /// The Challenge before it is signed, for its id and its fee.
    pub fn challenge_draft(&self) -> &Draft {
        &self.challenge
    }

    /// The Challenge, ready to send once the Claim is `release_blocks` deep.
    pub fn challenge(&self, signatures: &ClaimSignatures) -> Result<Transaction, Error> {
        self.challenge.clone().attach(&self.covenant_key, &signatures.challenge)?.finish()
    }

    /// The Take, paying the lot and the stake to `destination`. The operator still has to sign it,
    /// and Quay to seal it.
    pub fn take(
        &self,
        signatures: &ClaimSignatures,
        destination: &Script,
        fee_rate: FeeRate,
    ) -> Result<Draft, Error> {
        take::draft(&self.take_inputs, destination, fee_rate)?
            .attach(&self.covenant_key, &[signatures.take])
    }

    /// The Take as sequencers seal it. Its seal fits every [`ClaimGraph::take`].
    pub fn take_to_seal(&self) -> &Draft {
        &self.any_take
    }

    /// An input that spends the Take connector with its operator's key alone. That recovers the
    /// stake, and gives up the pre-signed Take.
    pub fn stake(&self) -> Input {
        self.take_connector_output.spend_by_operator(self.take_connector)
    }

    /// The Veto. The veto key still has to sign it, or `veto_operators` operators if that is over 1.
    pub fn veto(&self, signatures: &ClaimSignatures) -> Result<Draft, Error> {
        let draft = self.veto.clone().ok_or(Error::VetoOff)?;
        draft.attach(&self.covenant_key, signatures.veto.as_slice())
    }

    /// What the covenant signs: the Take, the Challenge's two inputs, and the Veto if it is on.
    pub fn messages(&self) -> Vec<Message> {
        let drafts = [&self.any_take, &self.challenge].into_iter().chain(&self.veto);
        drafts.flat_map(|draft| draft.messages(&self.covenant_key)).collect()
    }

    /// Checks this part's signatures.
    pub fn verify(&self, signatures: &ClaimSignatures) -> Result<(), Error> {
        let signatures: Vec<_> = signatures.in_order().collect();
        Ok(signing::verify(&self.covenant_key, &self.messages(), &signatures)?)
    }

    /// Takes this part's signatures off the front of a list.
    pub(crate) fn read_signatures(
        &self,
        list: &mut impl Iterator<Item = Signature>,
    ) -> Option<ClaimSignatures> {
        let (take, challenge) = (list.next()?, [list.next()?, list.next()?]);
        let veto = if self.veto.is_some() { Some(list.next()?) } else { None };
        Some(ClaimSignatures { take, challenge, veto })
    }

    pub(crate) fn release_input(&self) -> &Input {
        &self.release_input
    }
}
