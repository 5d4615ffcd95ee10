//! One party's public keys and addresses.

use anyhow::{Context, ensure};
use bitcoin::XOnlyPublicKey;
use node_runtime::Secret;
use params::PeerAddress;
use quay_state::{AccountId, Digest};
use serde::{Deserialize, Serialize};
use signing::{SECP, Signature};

const NAME_BYTES_MAX: usize = 64;

/// What a party will be.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Seat {
    /// A sequencer.
    Sequencer {
        /// Where the other sequencers reach it.
        peer_address: PeerAddress,
    },
    /// An operator.
    Operator {
        /// The key that all operators share, where any one of them may veto.
        veto_key: Option<XOnlyPublicKey>,
    },
}

/// What a party says of itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Party {
    /// What the others know it as.
    pub name: String,
    /// Its role.
    pub seat: Seat,
    /// Where its API will be.
    pub url: String,
    /// Its account on Quay. A sequencer votes with the same key.
    pub account: AccountId,
    /// Its key on Keelchain.
    pub key: XOnlyPublicKey,
}

/// A [`Party`] signed with its own Keelchain key, so that whoever carries it can't change the rest.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberKeys {
    /// What is signed.
    pub party: Party,
    signature: Signature,
}

impl MemberKeys {
    /// The card of the party with this secret.
    pub fn sign(secret: &Secret, name: String, seat: Seat, url: String) -> anyhow::Result<Self> {
        let account = match seat {
            Seat::Sequencer { .. } => sequencer::account_key(secret).id(),
            Seat::Operator { .. } => operator::account_key(secret).id(),
        };
        let keypair = cosigner::keypair(secret);
        let party = Party { name, seat, url, account, key: keypair.x_only_public_key().0 };
        let member_keys = Self { signature: SECP.sign_schnorr(&party.message(), &keypair), party };
        member_keys.verify()?;
        Ok(member_keys)
    }

    /// Refuses a card that its key didn't sign, or that no node could use.
    pub fn verify(&self) -> anyhow::Result<()> {
        let Party { name, key, account, .. } = &self.party;
        // Names are shown to people who decide by them, so one must not pass for another.
        let is_plain =
            name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte));
        ensure!(
            is_plain && (1..=NAME_BYTES_MAX).contains(&name.len()),
            "{name:?} is no name: use up to {NAME_BYTES_MAX} letters, digits, dots, dashes and underscores"
        );
        ensure!(account.has_an_owner(), "the Quay account of {name} is no ed25519 key");
        self.party.port()?;
        SECP.verify_schnorr(&self.signature, &self.party.message(), key)
            .ok()
            .with_context(|| format!("the card of {name} was changed after it was signed"))
    }
}

impl Party {
    /// The port of its API.
    pub fn port(&self) -> anyhow::Result<u16> {
        let url = reqwest::Url::parse(&self.url).ok();
        let url = url.filter(|url| url.origin().ascii_serialization() == self.url);
        let port =
            params::after_scheme(&self.url).and(url).and_then(|it| it.port_or_known_default());
        port.with_context(|| {
            format!("the URL of {} must look like https://HOST or http://HOST:PORT", self.name)
        })
    }

    /// Where its node looks for a certificate, if its URL calls for one.
    pub fn tls(&self) -> Option<tls::Config> {
        self.url.starts_with("https://").then(tls::Config::default)
    }

    fn message(&self) -> bitcoin::secp256k1::Message {
        bitcoin::secp256k1::Message::from_digest(Digest::of("ceremony/card", self).0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn card_with(account: AccountId) -> MemberKeys {
        let keypair = cosigner::keypair(&Secret::from_bytes([1; 32]));
        let (name, url) = ("ada".into(), "http://127.0.0.1:7800".into());
        let (seat, key) = (Seat::Operator { veto_key: None }, keypair.x_only_public_key().0);
        let party = Party { name, seat, url, account, key };
        MemberKeys { signature: SECP.sign_schnorr(&party.message(), &keypair), party }
    }

    #[test]
    fn a_signed_card_whose_account_is_no_key_is_refused() {
        let mut off_the_curve = [0; 32];
        off_the_curve[0] = 2;
        assert!(card_with(quay_state::AccountKey::from_seed([1; 32]).id()).verify().is_ok());
        for account in [off_the_curve, [0; 32]] {
            assert!(card_with(AccountId(account)).verify().is_err());
        }
    }
}
