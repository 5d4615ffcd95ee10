//! Getting a swap's transactions into Keelchain's mempool, and keeping them at the going rate.

use std::collections::BTreeSet;

use anyhow::{Context, bail, ensure};
use bitcoin::{FeeRate, OutPoint, Transaction};
use keel_client::{MempoolEntry, Refusal};
use params::fee_at;
use tx_graph::{Coin, Draft};

use super::{
    Swapper,
    deciding::{Funding, Send, Sight},
    looking::spender,
    swap::{Side, Swap},
    terms::{CLAIM_BLOCKS, UNLOCK_BLOCKS},
};
use crate::{
    Error,
    keychain::{Cursors, OwnCoin},
    paying::{self, Order, Outputs, rate_above},
};

/// The rate is doubled for this many blocks before a deadline, and from then on.
const URGENT_BLOCKS: u32 = CLAIM_BLOCKS / 2;
/// How many more versions of a transaction are tried in a round, each a unit a vbyte dearer.
const NUDGES_MAX: u64 = 16;

fn nudged(fee_rate: FeeRate, nudges: u64) -> FeeRate {
    FeeRate::from_sat_per_kwu(fee_rate.to_sat_per_kwu().saturating_add(250 * nudges))
}

impl Swapper {
    /// Sends what is wanted, unless the mempool has it at the going rate.
    pub(super) async fn send(&self, swap: &Swap, sight: Sight, wanted: Send) -> anyhow::Result<()> {
        let keelchain = &self.bridge.keelchain;
        let (outpoint, deadline) = match wanted {
            Send::Claim(output) => (output.outpoint, swap.refund_height),
            Send::Refund(output) => {
                (output.outpoint, swap.refund_height.saturating_add(UNLOCK_BLOCKS))
            }
            Send::Funding | Send::Cancellation => {
                (swap.coin, swap.refund_height.saturating_add(UNLOCK_BLOCKS))
            }
        };
        let times = if sight.tip + URGENT_BLOCKS >= deadline { 2 } else { 1 };
        let fee_rate =
            paying::fee_rate(keelchain).await?.checked_mul(times).unwrap_or(FeeRate::MAX);
        let waiting = spender(keelchain, outpoint).await?;
        let rival = match &waiting {
            Some((seen, _)) if seen.depth > 0 => return Ok(()),
            Some((seen, _)) => keelchain.mempool_entry(seen.txid).await?,
            None => None,
        };
        let is_there = match (wanted, sight.funding) {
            (Send::Funding, Funding::Made { .. }) => true,
            (Send::Claim(_), Funding::Made { spend: Some((_, secret)), .. }) => secret.is_some(),
            (Send::Refund(_), Funding::Made { spend: Some((_, secret)), .. }) => secret.is_none(),
            // One of the wallet's own payments, or another swap's funding, cancels this as well.
            (Send::Cancellation, Funding::Displaced(_)) => {
                let pays_others = |(_, spend): &(_, Transaction)| {
                    spend
                        .output
                        .iter()
                        .any(|output| !self.keys.keychain().has(&output.script_pubkey))
                };
                if waiting.as_ref().is_some_and(pays_others) {
                    return Ok(());
                }
                true
            }
            _ => false,
        };
        if is_there && rival.as_ref().is_some_and(|it| it.fee >= fee_at(fee_rate, it.vbytes)) {
            return Ok(());
        }
        let replaced = waiting.map(|(_, spend)| spend).zip(rival);
        let mut nudges = 0;
        loop {
            let signed = self.sign(swap, wanted, (fee_rate, nudges), replaced.clone()).await?;
            match keelchain.send(&signed).await {
                // A reorg can drop a transaction for good, and another fee makes another transaction.
                Err(keel_client::Error::Refused(Refusal::Invalid, _)) if nudges < NUDGES_MAX => {
                    nudges += 1;
                }
                sent => return Ok(sent.map(drop)?),
            }
        }
    }

    async fn sign(
        &self,
        swap: &Swap,
        wanted: Send,
        (fee_rate, nudges): (FeeRate, u64),
        replaced: Option<(Transaction, MempoolEntry)>,
    ) -> anyhow::Result<Transaction> {
        let (outputs, own_script) = (swap.funding_outputs(), self.keys.script());
        let outputs = match wanted {
            Send::Claim(output) | Send::Refund(output) => {
                let rival = replaced.map(|(_, rival)| rival);
                return self.spend_of(swap, output, (fee_rate, nudges), rival);
            }
            Send::Funding => Outputs::Exactly(&outputs),
            Send::Cancellation => Outputs::Rest(&own_script),
        };
        let draft = self.draft(swap.coin, outputs, nudged(fee_rate, nudges), replaced).await?;
        Ok(self.keys.sign(draft)?)
    }

    /// The claim or the refund, whichever is this side's. It pays the wallet's first address.
    fn spend_of(
        &self,
        swap: &Swap,
        output: Coin,
        (fee_rate, nudges): (FeeRate, u64),
        rival: Option<MempoolEntry>,
    ) -> anyhow::Result<Transaction> {
        let (keypair, to) = (self.keys.keypair()?, self.keys.script());
        let draft_at = |fee_rate| match swap.side {
            Side::Claimer { .. } => {
                let claimer = (keypair.x_only_public_key().0, swap.secret(keypair).0);
                swap.output().claim(output, claimer, &to, fee_rate)
            }
            Side::Funder { .. } => swap.output().refund(output, &to, fee_rate),
        };
        let vbytes = draft_at(FeeRate::ZERO)?.vbytes();
        let above_rival = rival.map_or(FeeRate::ZERO, |rival| {
            rate_above(rival.descendant_fee, vbytes).max(rate_above(rival.fee, rival.vbytes.max(1)))
        });
        // The rates are a node's word, so they never take more than half.
        let most = rate_above(output.value / 2, vbytes);
        Ok(draft_at(nudged(fee_rate.max(above_rival).min(most), nudges))?
            .sign(keypair)?
            .finish()?)
    }

    /// A transaction whose first input is `coin`, and that outbids the one which it replaces.
    pub(super) async fn draft(
        &self,
        coin: OutPoint,
        outputs: Outputs<'_>,
        fee_rate: FeeRate,
        replaced: Option<(Transaction, MempoolEntry)>,
    ) -> anyhow::Result<Draft> {
        let (keelchain, keychain) = (&self.bridge.keelchain, self.keys.keychain());
        let (replaced, rival) = replaced.unzip();
        let others =
            replaced.iter().flat_map(|spend| &spend.input).map(|input| input.previous_output);
        let outpoints =
            Vec::from_iter([coin].into_iter().chain(others.filter(|other| *other != coin)));
        let found = outpoints.iter().zip(keelchain.coins(&outpoints, false).await?);
        let found = Vec::from_iter(found);
        // Only a spend of `coin` cancels a funding. If a reorg undid that coin, its payer could keep the
        // funding until the lock had returned, so no other coin is staked on one that isn't buried.
        let burial_blocks = self.bridge.settings().params.burial_blocks;
        let is_alone = matches!(outputs, Outputs::Exactly(_))
            && found[0].1.as_ref().is_some_and(|it| it.confirmations < burial_blocks.into());
        let mut own =
            found.into_iter().map(|(outpoint, found)| keychain.own_coin(*outpoint, &found?.output));
        let first = own.next().flatten().context("the swap's coin is not one of this wallet's")?;
        let holdings = paying::holdings(keelchain, &self.keys).await?;
        let change = holdings.next_change(keychain, Cursors::default(), &BTreeSet::new());
        let is_spare =
            |spare: &OwnCoin| spare.coin.outpoint != coin && self.is_free(spare.coin.outpoint);
        let spare = own.flatten().chain(holdings.free.into_iter().filter(is_spare));
        let spare = spare.filter(|_| !is_alone).collect();
        let order = Order { required: vec![first], ..Order::new(spare, outputs, change, fee_rate) };
        let draft = match order.outbidding(&self.keys, rival) {
            Err(Error::TooFewCoins { .. }) if is_alone => bail!(
                "the swap's coin is too small, and no other can join it until it is {burial_blocks} blocks deep"
            ),
            draft => draft?,
        };
        ensure!(
            draft.unsigned().input[0].previous_output == coin,
            "its first input must be the swap's coin"
        );
        Ok(draft)
    }
}
