//! Who a member is, and who a call is from.

use bitcoin::XOnlyPublicKey;
use node_runtime::{ProvenKey, Secret};
use quay_state::{NetworkId, QuayHeight, State, bridge::Member};
use serde::{Deserialize, Serialize};
use signing::{Keypair, SECP};

use crate::{Call, Refusal};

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

/// A call and its sender. It bears no signature: the connection that carries it proves the caller's key.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Envelope {
    /// The Quay that it is about, since a key may have a seat on several.
    pub network: NetworkId,
    /// Who asks.
    pub caller: Member,
    /// The caller's height on Quay. The answer comes from that state or a later one.
    pub height: QuayHeight,
    /// What it asks.
    pub call: Call,
}

/// The seat of `key`, if it has ever had one.
pub(crate) fn seat_of(state: &State, key: XOnlyPublicKey) -> Option<Member> {
    let operators = state.operators.iter().map(|(id, _)| Member::Operator(*id));
    let mut members = operators.chain(state.sequencers().map(Member::Sequencer));
    members.find(|member| state.key_of(*member) == Some(key))
}

impl Identity {
    /// The member with this key, if it has ever had a seat.
    pub fn find(network: NetworkId, state: &State, keypair: Keypair) -> Option<Self> {
        Some(Self { network, member: seat_of(state, keypair.x_only_public_key().0)?, keypair })
    }

    /// A call from this member.
    pub fn envelope(&self, height: QuayHeight, call: Call) -> Envelope {
        Envelope { network: self.network, caller: self.member, height, call }
    }

    /// Checks that an envelope is for this bridge, and came on a connection of its caller's.
    pub fn authenticate(
        &self,
        state: &State,
        envelope: &Envelope,
        ProvenKey(key): ProvenKey,
    ) -> Result<(), Refusal> {
        let is_true =
            envelope.network == self.network && state.key_of(envelope.caller) == Some(key);
        is_true.then_some(()).ok_or(Refusal::Unauthenticated)
    }
}
