//! A proof of reserves: an account's certified balance, signed by its keys for one challenge.
//!
//! As in BIP 127, what the keys sign is a payment that can never be made. So it needs no signature
//! scheme of its own, and whatever can sign for the account can sign it.

use std::{collections::BTreeSet, time::Duration};

use anyhow::ensure;
use bitcoin::{Amount, OutPoint};
use quay_proof::ProvenRead;
use quay_state::{
    Account, AccountAddress, AccountId, AccountKey, Action, Authorization, Blob, Digest, Expiry,
    NetworkId, Nonce, Policy, Request, State, codec, keys,
};
use serde::{Deserialize, Serialize};
use wallet::Bridge;
use web::overview::Sample;

use crate::history::History;

const KEELCHAIN_PATIENCE: Duration = Duration::from_secs(20);

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Reserves {
    pub account: AccountAddress,
    /// The auditor's words, which show that the proof is new and is for them.
    pub challenge: String,
    /// The vault's outputs when it was made, on its signers' word.
    vault: BTreeSet<OutPoint>,
    /// The account's row and its policy.
    rows: ProvenRead,
    signatures: Authorization,
}

/// What a proof was found to show.
#[derive(Debug, Serialize)]
pub(crate) struct Findings {
    pub account: AccountAddress,
    pub challenge: String,
    pub height: u64,
    pub time_ms: u64,
    pub balance: Amount,
    pub balance_now: Amount,
    /// How many of its present owners have signed.
    pub owners_signed: usize,
    pub owners_needed: usize,
    /// What Quay owes and what the vault holds, by the verifier's own count.
    pub vault: Sample,
    pub outputs_listed: usize,
    pub outputs_still_held: usize,
}

impl Reserves {
    pub async fn prove(
        bridge: &Bridge,
        key: &AccountKey,
        challenge: String,
    ) -> anyhow::Result<Self> {
        let vault = outputs_of(follower::download(&bridge.quay).await?.state());
        let (network, rows) = (bridge.quay.network(), bridge.quay.prove(keys_of(key.id())).await?);
        let account = network.address_of(key.id());
        let mut proof = Self { account, challenge, vault, rows, signatures: <_>::default() };
        proof.sign(network.id, key).map(|()| proof)
    }

    /// Adds one key's signature. It makes no network call.
    pub fn sign(&mut self, network: NetworkId, key: &AccountKey) -> anyhow::Result<()> {
        let (_, policy) = self.decode(self.rows.verify_proofs(&keys_of(self.account.id()))?)?;
        ensure!(policy.has_key(key.public_key()), "this wallet's key is not one of that account's");
        let mut request = self.request();
        key.approve(network, &mut request);
        self.signatures = request.signature;
        Ok(())
    }

    /// It has expired, pays nothing, and pays that to the account itself.
    fn request(&self) -> Request {
        let claim = (&self.challenge, &self.vault, self.rows.head.header.digest());
        let (account, claim) = (self.account.id(), Digest::of("wallet/reserves", &claim));
        let memo = format!("proof of reserves {claim}");
        Request {
            account,
            nonce: Nonce(0),
            expiry_s: Expiry(0),
            fee: Amount::ZERO,
            action: Action::Transfer { to: account, amount: Amount::ZERO, memo },
            signature: self.signatures.clone(),
        }
    }

    /// A balance is worth only what the vault holds, so this also counts the vault as it is now.
    pub async fn verify(self, bridge: &Bridge, history: &History) -> anyhow::Result<Findings> {
        let (network, request) = (bridge.quay.network(), self.request());
        let rows =
            self.rows.verify(&*bridge.quay.succession(), &keys_of(self.account.on(network)?));
        let (balance, policy) = self.decode(rows?)?;
        ensure!(history.believes(&self.rows.head), "the sequencers who certified it have retired");
        ensure!(request.is_signed(network.id), "its signatures are not for what it says");
        let signers = BTreeSet::from_iter(request.signatures().map(|it| it.key));
        let are_own = signers.iter().all(|key| policy.has_key(*key));
        ensure!(are_own, "it is signed by a key that was not the account's");
        let now = follower::download(&bridge.quay).await?;
        // Nothing dates a signature, so a replaced key could sign a new challenge over an old block.
        let present = bridge.quay.read_encoded(keys_of(self.account.id())).await?;
        let (balance_now, policy) = self.decode(present.value)?;
        let are_own = signers.iter().any(|key| policy.has_key(*key));
        ensure!(are_own, "the keys that signed it have since been replaced; ask for a new proof");
        let header = &self.rows.head.header;
        Ok(Findings {
            account: self.account,
            height: header.height.0,
            time_ms: header.time_ms,
            balance,
            balance_now,
            owners_signed: policy.owners.iter().filter(|it| signers.contains(it)).count(),
            owners_needed: policy.threshold.into(),
            vault: Sample::take_within(KEELCHAIN_PATIENCE, now.state(), &bridge.keelchain).await?,
            outputs_listed: self.vault.len(),
            outputs_still_held: self.vault.intersection(&outputs_of(now.state())).count(),
            challenge: self.challenge,
        })
    }

    fn decode(&self, rows: Vec<Option<Blob>>) -> anyhow::Result<(Amount, Policy)> {
        let account: Option<Account> = rows[0].as_deref().map(codec::decode).transpose()?;
        let policy = rows[1].as_deref().map(codec::decode).transpose()?;
        let policy = policy.unwrap_or(Policy::of_one_key(self.account.id()));
        Ok((account.unwrap_or_default().balance, policy))
    }
}

fn keys_of(account: AccountId) -> Vec<Blob> {
    vec![keys::accounts(&account).bytes().clone(), keys::policies(&account).bytes().clone()]
}

fn outputs_of(state: &State) -> BTreeSet<OutPoint> {
    Sample::outpoints(state).into_iter().collect()
}
