//! Authenticating calls between members. A stranger can make a signer check one signature, and
//! nothing more.

use bitcoin::{
    hashes::{Hash, sha256},
    secp256k1::{Message, rand},
};
use node_runtime::Secret;
use quay_state::{NetworkId, QuayHeight, State, bridge::Member, codec};
use serde::{Deserialize, Serialize};
use signing::{Keypair, SECP, Signature};

use crate::{Call, Refusal};

/// The prefix of every signed call. No sighash starts like this, so a call's signature is good for
/// nothing on Keelchain.
const NAMESPACE: &str = "ferrybridge/cosigner/call";

/// The key with which the node that has this secret signs on Keelchain.
pub fn keypair(secret: &Secret) -> Keypair {
    Keypair::from_seckey_slice(&SECP, &secret.derive("keelchain"))
        .expect("nobody can find a hash outside the curve's order")
}

/// One member of one bridge, with its secret key.
#[derive(Clone)]
pub struct Identity {
    /// The Quay that it serves.
    pub network: NetworkId,
    /// Its seat.
    pub member: Member,
    /// Its Keelchain key.
    pub keypair: Keypair,
}

/// A call, signed for one recipient, which therefore can't pass it on as the caller's.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Envelope {
    /// Who asks.
    pub caller: Member,
    /// The caller's height on Quay. The answer comes from that state or a later one.
    pub height: QuayHeight,
    /// What it asks.
    pub call: Call,
    pub(crate) signature: Signature,
}

impl Identity {
    /// The seat of this key, if it has ever had one.
    pub fn find(network: NetworkId, state: &State, keypair: Keypair) -> Option<Self> {
        let operators = state.operators.iter().map(|(id, _)| Member::Operator(*id));
        let member = operators
            .chain(state.sequencers().map(Member::Sequencer))
            .find(|member| state.key_of(*member) == Some(keypair.x_only_public_key().0))?;
        Some(Self { network, member, keypair })
    }

    /// Signs a call to `recipient`. No two signatures are alike, so a repeat is told from a replay.
    pub fn address(&self, recipient: Member, height: QuayHeight, call: Call) -> Envelope {
        let message = self.message(recipient, height, &call);
        let signature = SECP.sign_schnorr_with_aux_rand(&message, &self.keypair, &rand::random());
        Envelope { caller: self.member, height, call, signature }
    }

    /// Checks that the envelope's caller signed it for this member.
    pub fn authenticate(&self, state: &State, envelope: &Envelope) -> Result<(), Refusal> {
        let key = state.key_of(envelope.caller).ok_or(Refusal::Unauthenticated)?;
        let message = self.message(self.member, envelope.height, &envelope.call);
        let verdict = SECP.verify_schnorr(&envelope.signature, &message, &key);
        verdict.map_err(|_| Refusal::Unauthenticated)
    }

    fn message(&self, recipient: Member, height: QuayHeight, call: &Call) -> Message {
        let bytes = codec::encode(&(NAMESPACE, self.network, recipient, height, call));
        Message::from_digest(sha256::Hash::hash(&bytes).to_byte_array())
    }
}
