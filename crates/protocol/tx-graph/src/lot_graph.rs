//! A lot's whole graph: every way out of it, signed before any coins go in.

use std::collections::BTreeMap;

use bitcoin::XOnlyPublicKey;
use params::DUST_VALUE;
use serde::{Deserialize, Serialize};
use signing::{Keypair, Message, Signature};

use crate::{
    ClaimGraph, ClaimSignatures, Coin, Context, Covenant, Error, EscapeGraph, EscapeSignatures,
    OperatorId, lot::Lot,
};

/// A lot and its claimants. With its roster and its covenant, this fixes the whole graph.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LotPlan {
    /// The lot.
    pub lot: Lot,
    /// Each operator's stake output. An operator without one is left out.
    pub stake_outputs: BTreeMap<OperatorId, Coin>,
    /// Quay's stake output. Without one the lot has no Escape.
    pub quay_stake_output: Option<Coin>,
}

/// The covenant's signatures for one lot: about 8 kB at 40 operators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GraphSignatures {
    /// Each operator's part.
    pub claims: BTreeMap<OperatorId, ClaimSignatures>,
    /// Quay's part: one for each of the lot's Escapes.
    pub escapes: Vec<EscapeSignatures>,
}

impl GraphSignatures {
    /// The signatures in the order of [`LotGraph::messages`].
    pub fn in_order(&self) -> Vec<Signature> {
        let escape = self.escapes.iter().flat_map(|part| [part.escape, part.veto]);
        self.claims.values().flat_map(ClaimSignatures::in_order).chain(escape).collect()
    }
}

/// Every claimant's part. Only signers need all of it; see [`ClaimGraph`] for one part.
#[derive(Clone, Debug)]
pub struct LotGraph {
    covenant_key: XOnlyPublicKey,
    claims: BTreeMap<OperatorId, ClaimGraph>,
    escapes: Vec<EscapeGraph>,
}

impl LotGraph {
    /// Derives the graph. Costs one tweak a claimant.
    pub fn new(context: &Context, covenant: &Covenant, plan: &LotPlan) -> Result<Self, Error> {
        let lot = &plan.lot;
        if !(DUST_VALUE..=context.params().lot_max).contains(&lot.value) {
            return Err(Error::LotValue(lot.value));
        }
        if plan.stake_outputs.is_empty() && plan.quay_stake_output.is_none() {
            return Err(Error::Empty("claimant"));
        }
        let claim = |(operator, stake_output): (&OperatorId, &Coin)| {
            Ok((*operator, ClaimGraph::new(context, covenant, lot, *operator, *stake_output)?))
        };
        Ok(Self {
            covenant_key: covenant.key(),
            claims: plan.stake_outputs.iter().map(claim).collect::<Result<_, Error>>()?,
            escapes: plan
                .quay_stake_output
                .map(|stake_output| {
                    EscapeGraph::all(context, covenant, lot, (context, stake_output))
                })
                .transpose()?
                .unwrap_or_default(),
        })
    }

    /// An operator's part, if it has one.
    pub fn claim(&self, operator: OperatorId) -> Option<&ClaimGraph> {
        self.claims.get(&operator)
    }

    /// Quay's part: the lot's Escapes, in the order of their use.
    pub fn escapes(&self) -> &[EscapeGraph] {
        &self.escapes
    }

    /// What the covenant signs: each operator's part by rising id, then Quay's.
    pub fn messages(&self) -> Vec<Message> {
        let escape = self.escapes.iter().flat_map(EscapeGraph::messages);
        self.claims.values().flat_map(ClaimGraph::messages).chain(escape).collect()
    }

    /// Sorts signatures on [`LotGraph::messages`] into their parts, without checking them.
    pub fn assemble(&self, signatures: &[Signature]) -> Result<GraphSignatures, Error> {
        let mut list = signatures.iter().copied();
        let claims = self
            .claims
            .iter()
            .map(|(operator, part)| Some((*operator, part.read_signatures(&mut list)?)));
        let claims = claims.collect::<Option<_>>().ok_or(Error::OtherGraph)?;
        let escapes = self
            .escapes
            .iter()
            .map(|_| Some(EscapeSignatures { escape: list.next()?, veto: list.next()? }));
        let escapes = escapes.collect::<Option<_>>().filter(|_| list.next().is_none());
        Ok(GraphSignatures { claims, escapes: escapes.ok_or(Error::OtherGraph)? })
    }

    /// Checks that the signatures are this graph's, complete and valid.
    pub fn verify(&self, signatures: &GraphSignatures) -> Result<(), Error> {
        let list = signatures.in_order();
        if self.assemble(&list)? != *signatures {
            return Err(Error::OtherGraph);
        }
        Ok(signing::verify(&self.covenant_key, &self.messages(), &list)?)
    }

    /// Signs the graph in one process, with the covenant's [`signing::KeySet::joint_keypair`].
    pub fn sign_alone(&self, joint: &Keypair) -> Result<GraphSignatures, Error> {
        let key = joint.x_only_public_key().0;
        if key != self.covenant_key {
            return Err(signing::Error::NotASigner(key).into());
        }
        self.assemble(&signing::sign(joint, &self.messages())?)
    }
}
