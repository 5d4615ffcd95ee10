//! Who may be a deposit address's refund key: an owner, or an outside wallet that has signed a trial.
//!
//! A Refund spends a taproot leaf, and a device that signs only for descriptors registered with it
//! refuses that. Its owner would learn so only once a deposit had timed out.

use anyhow::{Context, ensure};
use bitcoin::{Amount, OutPoint, Transaction, TxOut, Txid, hashes::Hash};
use quay_state::NetworkId;
use tx_graph::{Coin, Draft, Refund, RosterId};

use super::{Report, Session, WalletFile};
use crate::Keys;

const UNTRIED: &str = "no deposit address is shown until the outside wallet has signed a trial refund, \
                       since it may be unable to sign a real one; have it sign the PSBT of \
                       `ferry wallet refund --trial`, and give that to `ferry wallet broadcast`";

impl WalletFile {
    /// Fails unless this wallet, whose `keys` these are, is known to sign Refunds on `network`.
    pub fn check_refunds(&self, keys: &Keys, network: NetworkId) -> anyhow::Result<()> {
        check_refunds(keys, self.networks.get(&network).is_some_and(|it| it.signs_refunds))
    }
}

fn check_refunds(keys: &Keys, is_tried: bool) -> anyhow::Result<()> {
    ensure!(keys.keypair().is_ok() || is_tried, UNTRIED);
    Ok(())
}

const NO_OWNER: &str = "no deposit address is shown, since this wallet's key is not an owner of the account, \
                        and could refund deposits even after it was replaced. Use an owner's wallet, or \
                        restore this one with a cold wallet as its --signer";

impl Session {
    /// Fails if these words would be an address's refund key, and are a hot or a replaced key's.
    pub(super) async fn check_refund_key(&mut self) -> anyhow::Result<&mut Self> {
        let owners = self.bridge.policy(self.signer.id()).await?.owners;
        let is_outside = self.keys.keypair().is_err();
        ensure!(is_outside || owners.contains(&self.keys.account.public_key()), NO_OWNER);
        Ok(self)
    }

    pub(super) fn check_signer_refunds(&mut self) -> anyhow::Result<()> {
        let is_tried = self.memory().signs_refunds;
        check_refunds(&self.keys, is_tried)
    }

    pub(super) fn export_trial(&self) -> anyhow::Result<Report> {
        Ok(self.export(&self.trial()?))
    }

    /// Notes the signer's success, if a transaction whose signatures are good is the trial.
    pub(super) fn pass_trial(
        &mut self,
        signed: &Transaction,
        spent: &[TxOut],
    ) -> anyhow::Result<bool> {
        let trial = self.trial()?;
        if signed.compute_txid() != trial.txid() {
            return Ok(false);
        }
        ensure!(spent == trial.prevouts(), "the signer has changed what the trial spends");
        self.memory().signs_refunds = true;
        self.save().map(|()| true)
    }

    /// A Refund of a coin that can't exist, since no transaction has those bytes.
    fn trial(&self) -> anyhow::Result<Draft> {
        let roster_chain = self.bridge.roster_chain();
        let context = roster_chain.get(RosterId(0)).context("a bridge has founders")?.context()?;
        let outpoint = OutPoint::new(Txid::hash(b"ferrybridge/trial-refund"), 0);
        let refund = Refund {
            deposit: Coin { outpoint, value: Amount::ONE_BTC / 100 },
            terms: self.keys.terms(),
            destination: self.keys.script(),
            fee_rate: self.bridge.settings().params.normal_fee_rate,
        };
        Ok(refund.draft(context)?)
    }
}
