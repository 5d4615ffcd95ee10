//! Taking back a deposit that will not be minted.

use anyhow::{Context, anyhow, bail, ensure};
use bitcoin::{
    Amount, FeeRate, OutPoint, PrivateKey, Psbt, ScriptBuf, Transaction, key::Secp256k1,
};
use tx_graph::{Coin, Refund};
use wallet::{Descriptor, Keys, Signed};

use super::{
    following::Deposits,
    store::{Row, Selection},
};
use crate::{customers::Directory, deposit::DepositState, invalid::Invalid};

/// What a caller gives to have a deposit refunded.
pub(crate) enum RefundOrder {
    /// Where the coins go, and at what rate if not the going one.
    To(ScriptBuf, Option<FeeRate>),
    /// The PSBT of an earlier call, which the descriptor's wallet has signed.
    Signed(Vec<u8>),
}

/// Signs a Refund whose key is below the wallet's customers' keys. It needs no network.
pub(crate) fn sign_refund(mut psbt: Psbt, keys: &Keys) -> anyhow::Result<Psbt> {
    const FOREIGN: &str = "this wallet doesn't have that Refund's key";
    let [input] = &psbt.inputs[..] else { bail!("a Refund spends one deposit") };
    let (key, (_, (_, path))) = input.tap_key_origins.first_key_value().context(FOREIGN)?;
    let parent = keys.descriptor.source().1.as_ref().split_last().context(FOREIGN)?.1;
    let keypair = keys.keypair_along(path.as_ref().strip_prefix(parent).context(FOREIGN)?)?;
    ensure!(keypair.x_only_public_key().0 == *key, FOREIGN);
    let secret = PrivateKey::new(keypair.secret_key(), keel_client::NETWORK);
    let signer = std::collections::BTreeMap::from([(*key, secret)]);
    psbt.sign(&signer, &Secp256k1::new())
        .map_err(|(_, errors)| anyhow!("can't sign: {errors:?}"))?;
    let signed = Signed::in_psbt(&psbt.serialize())?;
    ensure!(Refund::is_path_of(&signed.transaction.input[0]), "that is not a deposit's Refund");
    Ok(psbt)
}

impl Deposits {
    /// Keeps a signed Refund of a deposit, and sends it from the timeout until it is mined. Returns the
    /// PSBT to sign, if the service's own `keys` can't.
    pub async fn refund(
        &self,
        id: OutPoint,
        order: RefundOrder,
        (directories, keys): (&[Directory], Option<&Keys>),
    ) -> anyhow::Result<Option<Psbt>> {
        use DepositState::*;
        let row =
            self.store.rows(Selection::One(id)).await?.pop().context("it is no longer listed")?;
        match row.deposit.state {
            TooSmall | TooLarge | Refundable | Refunding => {}
            Refunded => return Ok(None),
            state => bail!(Invalid(format!("that deposit is {state}, so it can't be refunded"))),
        }
        let signed = match order {
            RefundOrder::Signed(psbt) => psbt,
            RefundOrder::To(destination, fee_rate) => {
                let is_repeat = |kept: &Transaction| kept.output[0].script_pubkey == destination;
                if fee_rate.is_none() && row.refund.as_ref().is_some_and(is_repeat) {
                    return Ok(None);
                }
                let psbt = self.draft(&row, directories, destination, fee_rate).await?;
                match keys.and_then(|keys| sign_refund(psbt.clone(), keys).ok()) {
                    Some(signed) => signed.serialize(),
                    None => return Ok(Some(psbt)),
                }
            }
        };
        let refund = self.checked(&row, &signed).await?;
        if matches!(row.deposit.state, Refundable | Refunding) {
            match self.bridge.keelchain.send(&refund).await {
                Err(why) if why.refusal() == Some(keel_client::Refusal::AlreadyMined) => {}
                Err(why) if why.refusal().is_some() => bail!(Invalid(why.to_string())),
                sent => _ = sent?,
            }
        }
        self.store.save_refund(id, &refund).await.map(|()| None)
    }

    async fn draft(
        &self,
        row: &Row,
        directories: &[Directory],
        destination: ScriptBuf,
        fee_rate: Option<FeeRate>,
    ) -> anyhow::Result<Psbt> {
        let fee_rate = match fee_rate {
            Some(named) => named,
            None => self.bridge.keelchain.fee_rate().await?,
        };
        let deposit = Coin { outpoint: row.deposit.id, value: Amount::from_sat(row.deposit.value) };
        let (refund, roster) = (
            Refund { deposit, terms: row.terms, destination, fee_rate },
            self.bridge.roster(row.roster).await?,
        );
        let draft = refund
            .draft(roster.context()?)
            .map_err(|why| anyhow!(Invalid(format!("can't refund that deposit: {why}"))))?;
        Ok(self.signer_of(row, directories).await?.psbt(&draft))
    }

    /// The wallet whose first key is the deposit's refund key.
    async fn signer_of(&self, row: &Row, directories: &[Directory]) -> anyhow::Result<Descriptor> {
        if let Some(invoice) =
            row.deposit.invoice.as_ref().and_then(|id| self.owners.issuers.read(id))
        {
            return Ok(invoice.refund_signer());
        }
        for directory in directories {
            if let Some(number) = directory.number_of(&row.terms).await? {
                return Ok(directory.source.customers.signer_at(&[number])?);
            }
        }
        bail!("this copy has yet to learn of that deposit's customer")
    }

    /// The transaction in a signed PSBT, if it is a good Refund of this deposit alone.
    async fn checked(&self, row: &Row, psbt: &[u8]) -> anyhow::Result<Transaction> {
        let Signed { transaction, spent, .. } =
            Signed::in_psbt(psbt).map_err(|why| anyhow!(Invalid(why.to_string())))?;
        let script = self.bridge.address(row.roster, row.terms).await?.script;
        let is_own = matches!((&transaction.input[..], &spent[..]), ([input], [output])
            if input.previous_output == row.deposit.id
                && Refund::is_path_of(input)
                && (output.value.to_sat(), &output.script_pubkey) == (row.deposit.value, &script));
        ensure!(
            is_own && !transaction.output.is_empty(),
            Invalid("that PSBT is not this deposit's Refund".into())
        );
        Ok(transaction)
    }
}
