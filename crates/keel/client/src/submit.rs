//! Sending transactions.

use crate::types::to_hex;
use crate::{Client, Error, Refusal};
use bitcoin::{BlockHash, SignedAmount, Transaction, Txid};
use corepc_types::v31;
use serde_json::{Value, json};
use std::collections::HashSet;

/// Bitcoin Core refuses high fee rates as mistakes unless told so. A challenge's is no mistake.
const NO_FEE_RATE_LIMIT: u32 = 0;

impl Client {
    /// Puts a transaction in the mempool. One that is there already is no error.
    ///
    /// The mempool is no promise: a restart empties it and a rival may replace what is in it, so
    /// send again until the transaction is mined.
    #[tasks::boxed]
    pub async fn send(&self, transaction: &Transaction) -> Result<Txid, Error> {
        self.transport.call("sendrawtransaction", send_params(transaction)).await
    }

    /// `send` for each in turn, in one round trip, with their signatures checked in parallel.
    #[tasks::boxed]
    pub async fn send_all(
        &self,
        transactions: &[Transaction],
    ) -> Result<Vec<Result<Txid, Error>>, Error> {
        let calls = Vec::from_iter(transactions.iter().map(send_params));
        self.transport.batch("sendrawtransaction", calls).await
    }

    /// Sends a child, last, with parents that may pay nothing. `Ok` means that the child is in the
    /// mempool; its parents may have been mined. After an error, a parent that pays its own way
    /// may still have got in.
    #[tasks::boxed]
    pub async fn send_package(&self, package: &[Transaction]) -> Result<(), Error> {
        let params = json!([Vec::from_iter(package.iter().map(to_hex)), NO_FEE_RATE_LIMIT]);
        let mut outcome: v31::SubmitPackage = self.transport.call("submitpackage", params).await?;
        let mut reasons = Vec::new();
        for transaction in package {
            let member = outcome.tx_results.remove(&transaction.compute_wtxid().to_string());
            reasons.push(member.map_or_else(|| Some(outcome.package_msg.clone()), |it| it.error));
        }
        if reasons.last().is_some_and(Option::is_none) {
            return Ok(());
        }
        // A parent that pays nothing is always refused for its fee when its child fails, and a
        // child always lacks inputs when its parent fails. The cause is the first of the rest.
        let cause = reasons.into_iter().flatten().min_by_key(|reason| match Refusal::of(reason) {
            Refusal::AlreadyMined => 2,
            Refusal::FeeTooLow | Refusal::ReplacementFeeTooLow => 1,
            _ => 0,
        });
        Err(Error::refused(cause.unwrap_or(outcome.package_msg)))
    }

    /// Those of `wanted` that are in the orphaned blocks up to `newest`, with all that they descend
    /// from there, parents first. It finds none if the node never had that branch.
    #[tasks::boxed]
    pub async fn lost_transactions(
        &self,
        newest: BlockHash,
        mut wanted: HashSet<Txid>,
    ) -> Result<Vec<Transaction>, Error> {
        let (mut found, mut hash) = (Vec::new(), newest);
        while self.header_info(hash).await?.is_some_and(|it| it.confirmations.is_none()) {
            let block = self.patient(0).block(hash).await?;
            for transaction in block.txdata.into_iter().rev() {
                if wanted.contains(&transaction.compute_txid()) && !transaction.is_coinbase() {
                    wanted.extend(transaction.input.iter().map(|it| it.previous_output.txid));
                    found.push(transaction);
                }
            }
            hash = block.header.prev_blockhash;
        }
        found.reverse();
        Ok(found)
    }

    /// Sends `transactions`, which list parents first. One that is refused is tried again in a package
    /// with its refused parents, since a Claim pays no fee of its own. A refusal is no error.
    #[tasks::boxed]
    pub async fn send_again(&self, transactions: &[Transaction]) -> Result<(), Error> {
        let outcomes = self.send_all(transactions).await?;
        let refused = transactions.iter().zip(outcomes).filter(|(_, outcome)| outcome.is_err());
        let refused = Vec::from_iter(refused.map(|(it, _)| (it.compute_txid(), it)));
        for (_, child) in &refused {
            let spends = |txid| child.input.iter().any(|it| it.previous_output.txid == txid);
            for (_, parent) in refused.iter().filter(|(txid, _)| spends(*txid)) {
                let _may_be_refused =
                    self.send_package(&[(*parent).clone(), (*child).clone()]).await;
            }
        }
        Ok(())
    }

    /// Whether `send` would take it now. Nothing is sent.
    #[tasks::boxed]
    pub async fn dry_run(&self, transaction: &Transaction) -> Result<(), Error> {
        let params = json!([[to_hex(transaction)], NO_FEE_RATE_LIMIT]);
        let [verdict]: [v31::MempoolAcceptance; 1] =
            self.transport.call("testmempoolaccept", params).await?;
        if verdict.allowed {
            return Ok(());
        }
        Err(Error::refused(verdict.reject_details.or(verdict.reject_reason).unwrap_or_default()))
    }

    /// Pays the miner on the side to treat a transaction, sent yet or not, as if its fee were this
    /// much higher. Payments add up, so this call is not safe to repeat.
    #[tasks::boxed]
    pub async fn prioritise(&self, txid: Txid, by: SignedAmount) -> Result<(), Error> {
        let params = json!([txid, 0, by.to_sat()]);
        self.transport.call::<bool>("prioritisetransaction", params).await.map(drop)
    }

    /// `prioritise` for each in turn, in one round trip. Fails if any is refused.
    #[tasks::boxed]
    pub async fn prioritise_all(&self, payments: &[(Txid, SignedAmount)]) -> Result<(), Error> {
        let calls: Vec<_> =
            payments.iter().map(|(txid, by)| json!([txid, 0, by.to_sat()])).collect();
        let outcomes = self.transport.batch::<bool>("prioritisetransaction", calls).await?;
        outcomes.into_iter().try_for_each(|outcome| outcome.map(drop))
    }
}

fn send_params(transaction: &Transaction) -> Value {
    json!([to_hex(transaction), NO_FEE_RATE_LIMIT])
}
