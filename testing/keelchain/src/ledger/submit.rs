//! Taking transactions in, in three steps so that a node holds no lock over the costly one:
//! `prepare` reads the ledger, `Prepared::verify` checks signatures, and `admit` writes.

use super::Ledger;
use crate::Rejection;
use crate::mempool::policy::{self, MAX_PACKAGE_TRANSACTIONS};
use crate::transaction::{Candidate, CheckStage, Prepared, Verified};
use bitcoin::{OutPoint, Transaction, TxOut, Txid};
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

/// A transaction that has been through the first two steps.
pub type Submission = Result<Arc<Verified>, Rejection>;

/// What became of a package. As in Bitcoin Core, a part of it may get in.
#[derive(Debug)]
pub struct PackageOutcome {
    /// For each transaction in turn, whether it is now in the mempool.
    pub members: Vec<Submission>,
    /// What they replaced.
    pub replaced: BTreeSet<Txid>,
}

impl PackageOutcome {
    /// The members that are now in the mempool.
    pub(crate) fn admitted(&self) -> Vec<Arc<Verified>> {
        self.members.iter().flatten().cloned().collect()
    }
}

impl Ledger {
    /// All three steps for one transaction. One that is waiting already is no error.
    pub fn submit(&mut self, transaction: Transaction) -> Result<Txid, Rejection> {
        let verified = self.verify_all(vec![transaction]).remove(0)?;
        self.admit(&verified).map(|_| verified.txid)
    }

    /// All three steps for a child and its parents, the child last.
    pub fn submit_package(
        &mut self,
        transactions: Vec<Transaction>,
    ) -> Result<PackageOutcome, Rejection> {
        Self::check_package_shape(&transactions)?;
        Ok(self.admit_package(self.verify_all(transactions)))
    }

    /// A package is one child, last, and parents that it spends from.
    pub fn check_package_shape(transactions: &[Transaction]) -> Result<(), Rejection> {
        let (child, parents) = (transactions.split_last())
            .filter(|_| transactions.len() <= MAX_PACKAGE_TRANSACTIONS)
            .ok_or(Rejection::NonStandard("package-too-many-transactions, it takes 1 to 25"))?;
        let mut spent: BTreeSet<_> = child.input.iter().map(|it| it.previous_output.txid).collect();
        if !parents.iter().all(|parent| spent.remove(&parent.compute_txid())) {
            return Err(Rejection::NonStandard("package-not-child-with-parents"));
        }
        Ok(())
    }

    /// Finds what each candidate spends: in the chain, the mempool or an earlier candidate.
    pub fn prepare(
        &self,
        candidates: Vec<Result<Candidate, Rejection>>,
    ) -> Vec<Result<Prepared, Rejection>> {
        let mut earlier: HashMap<Txid, Vec<TxOut>> = HashMap::new();
        let prepare_one = |candidate: Result<Candidate, Rejection>| {
            let candidate = candidate?;
            if let Some(entry) = self.mempool.get(&candidate.txid) {
                return Ok(Prepared(CheckStage::Known(entry.transaction.clone())));
            }
            if self.chain.transaction(&candidate.txid).is_some() {
                return Err(Rejection::AlreadyMined);
            }
            policy::check_standard(&candidate.body)?;
            let prevouts = candidate.prevouts(|outpoint| match earlier.get(&outpoint.txid) {
                Some(outputs) => outputs.get(outpoint.vout as usize).cloned(),
                None => self.output(&outpoint).cloned(),
            })?;
            earlier.insert(candidate.txid, candidate.body.output.clone());
            Ok(Prepared(CheckStage::Unchecked(candidate, prevouts)))
        };
        candidates.into_iter().map(prepare_one).collect()
    }

    /// Puts a verified transaction in the mempool, and returns what it replaced.
    pub fn admit(&mut self, transaction: &Arc<Verified>) -> Result<BTreeSet<Txid>, Rejection> {
        match self.mempool.admit(std::slice::from_ref(transaction), &self.chain) {
            Err(Rejection::AlreadyInMempool) => Ok(BTreeSet::new()),
            outcome => outcome,
        }
    }

    /// Tries each member alone, so that a parent never pays for a child, then the rest as one.
    pub fn admit_package(&mut self, mut members: Vec<Submission>) -> PackageOutcome {
        let mut replaced = BTreeSet::new();
        let (mut places, mut rest) = (Vec::new(), Vec::new());
        for (place, member) in members.iter_mut().enumerate() {
            let Ok(verified) = member.clone() else { continue };
            match self.admit(&verified) {
                Ok(removed) => replaced.extend(removed),
                Err(rejection) => {
                    if rejection.package_may_mend() {
                        places.push(place);
                        rest.push(verified);
                    }
                    *member = Err(rejection);
                }
            }
        }
        if rest.len() > 1 && places.last() == Some(&(members.len() - 1)) {
            let outcome = self.mempool.admit(&rest, &self.chain).map(|it| replaced.extend(it));
            for (place, verified) in places.into_iter().zip(rest) {
                members[place] = outcome.clone().map(|()| verified);
            }
        }
        PackageOutcome { members, replaced }
    }

    /// Whether each would get in on its own fee, after those before it. Nothing changes.
    pub fn dry_run(&self, members: Vec<Submission>) -> Vec<Submission> {
        let mut passed = Vec::new();
        let try_one = |member: Submission| {
            let member = member?;
            passed.push(member.clone());
            let outcome = self.mempool.check(&passed, &self.chain);
            let outcome = outcome.and_then(|_| self.mempool.check_fee(self.mempool.bid(&member)));
            if outcome.is_err() {
                passed.pop();
            }
            outcome.map(|()| member)
        };
        members.into_iter().map(try_one).collect()
    }

    /// A coin of the chain or an output of a waiting transaction, spent in the mempool or not.
    pub fn output(&self, outpoint: &OutPoint) -> Option<&TxOut> {
        match self.mempool.get(&outpoint.txid) {
            Some(entry) => entry.transaction.output(outpoint.vout),
            None => self.chain.coin(outpoint).map(|(output, _)| output),
        }
    }

    fn verify_all(&self, transactions: Vec<Transaction>) -> Vec<Submission> {
        let prepared = self.prepare(transactions.into_iter().map(Candidate::new).collect());
        prepared.into_iter().map(|prepared| prepared?.verify()).collect()
    }
}
