//! Questions whose "no" means something only from a node that has a certain block.
//!
//! A node that is behind, or on a losing branch, answers "unspent" and "no such transaction" as
//! readily as any other. So each call here goes to one node in one request, between two checks that
//! the block is in that node's best chain.
//!
//! This needs one node to run a batch's calls in order, as Keelchain's does. JSON-RPC 2.0 doesn't
//! promise that, so `docs/operating/deploying.md` forbids a proxy that splits batches.

use crate::client::transaction_of;
use crate::error::found;
use crate::mempool::{read, spenders_call, spenders_of};
use crate::{Client, Coin, Error, HeaderInfo, Located, RpcBlockId, Spender};
use bitcoin::{BlockHash, OutPoint, Txid};
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use serde_json::{Value, json};

/// A chain that has a certain block. Each call fails with [`Error::OffBranch`] unless its node's
/// best chain is one.
#[derive(Debug, Clone, Copy)]
pub struct Branch<'a> {
    client: &'a Client,
    block: RpcBlockId,
}

impl Client {
    /// For answers that cover every block up to `block`, and perhaps some of its descendants.
    pub fn branch_of(&self, block: RpcBlockId) -> Branch<'_> {
        Branch { client: self, block }
    }
}

impl Branch<'_> {
    /// As [`Client::spenders`].
    pub async fn spenders(self, outpoints: &[OutPoint]) -> Result<Vec<Option<Spender>>, Error> {
        if outpoints.is_empty() {
            return Ok(Vec::new());
        }
        spenders_of(outpoints, self.call(spenders_call(outpoints)).await?)
    }

    /// As [`Client::transaction`].
    pub async fn transaction(self, txid: Txid) -> Result<Option<Located>, Error> {
        transaction_of(txid, self.call(("getrawtransaction", json!([txid, 1]))).await)
    }

    /// The confirmed and unspent outputs among these, of which there may be some thousands.
    pub async fn coins(self, outpoints: &[OutPoint]) -> Result<Vec<Option<Coin>>, Error> {
        let calls = outpoints.iter().map(|it| ("gettxout", json!([it.txid, it.vout, false])));
        self.batch(calls.collect()).await?.into_iter().map(read).collect()
    }

    /// The height of a block, if it is in this chain.
    pub async fn height_of(self, hash: BlockHash) -> Result<Option<u32>, Error> {
        let info: Option<HeaderInfo> =
            found(self.call(("getblockheader", json!([hash, true]))).await)?;
        Ok(info.filter(|it| it.confirmations.is_some()).map(|it| it.id.height))
    }

    async fn call<T: DeserializeOwned>(self, call: (&str, Value)) -> Result<T, Error> {
        read(self.batch(vec![call]).await?.remove(0))
    }

    async fn batch(
        self,
        calls: Vec<(&str, Value)>,
    ) -> Result<Vec<Result<Box<RawValue>, Error>>, Error> {
        let check = vec![("getblockhash", json!([self.block.height]))];
        let calls = [check.clone(), calls, check].concat();
        let mut answers = self.client.transport.mixed_batch(calls).await?;
        for check in [answers.remove(answers.len() - 1), answers.remove(0)] {
            if read::<BlockHash>(check) != Ok(self.block.hash) {
                return Err(Error::OffBranch(self.block));
            }
        }
        Ok(answers)
    }
}
