//! The questions that a refounding asks of Keelchain.

use anyhow::Context;
use bitcoin::{OutPoint, ScriptBuf, Transaction, TxOut, Txid};
use tx_graph::Coin;

/// Keelchain's best chain, up to some block.
pub(crate) trait Chain {
    /// A transaction in those blocks, after the height of its own.
    async fn mined(&self, txid: Txid) -> anyhow::Result<Option<(u32, Transaction)>>;

    /// Likewise, the one that spends `outpoint`.
    async fn spender(&self, outpoint: OutPoint) -> anyhow::Result<Option<(u32, Transaction)>>;

    /// An output that those blocks make, spent or not.
    async fn output(&self, outpoint: OutPoint) -> anyhow::Result<Option<TxOut>> {
        let maker = self.mined(outpoint.txid).await?;
        Ok(maker.and_then(|(_, it)| it.output.into_iter().nth(outpoint.vout as usize)))
    }
}

/// A node's blocks up to `height`.
pub(crate) struct NodeAt<'a> {
    pub node: &'a keel_client::Client,
    pub height: u32,
}

impl Chain for NodeAt<'_> {
    async fn mined(&self, txid: Txid) -> anyhow::Result<Option<(u32, Transaction)>> {
        let Some(found) = self.node.transaction(txid).await? else { return Ok(None) };
        let Some(hash) = found.block else { return Ok(None) };
        let block = self.node.header_info(hash).await?.context("Keelchain has lost a block")?;
        let is_within = block.confirmations.is_some() && block.id.height <= self.height;
        Ok(is_within.then_some((block.id.height, found.transaction)))
    }

    async fn spender(&self, outpoint: OutPoint) -> anyhow::Result<Option<(u32, Transaction)>> {
        match self.node.spenders(&[outpoint]).await?.pop().flatten() {
            Some(spender) => self.mined(spender.txid).await,
            None => Ok(None),
        }
    }
}

/// The unspent coins of `scripts`, at the node's tip.
pub(crate) async fn coins_of(
    node: &keel_client::Client,
    scripts: &[ScriptBuf],
) -> anyhow::Result<Vec<(ScriptBuf, Coin)>> {
    let coin = |it: keel_client::Unspent| {
        (it.output.script_pubkey, Coin { outpoint: it.outpoint, value: it.output.value })
    };
    Ok(node.scan(scripts).await?.unspents.into_iter().map(coin).collect())
}
