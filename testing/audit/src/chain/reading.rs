//! Telling what each Keelchain transaction is, from its scripts and from what it spends alone.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use anyhow::{Context as _, ensure};
use bitcoin::hashes::{Hash, sha256};
use bitcoin::{Amount, OutPoint, Script, ScriptBuf, SignedAmount, TxIn, Txid, consensus};
use quay_state::AccountId;
use tx_graph::{ClaimTag, Claimant, Payout, PromptTake, QuayCommitment, output::DepositOutput};

use super::{
    Block, BlockIndex, Chain, Kind, Output, Purpose, Role, ScriptIndex, Swept, Transaction,
    TransactionIndex,
};
use crate::record::{self, Entry, KeelchainBlock};
use crate::{founding::Founding, notes::Notes, units::signed};

struct Reader<'a> {
    chain: Chain,
    notes: &'a Notes,
    /// The scripts that mean the same whoever pays them.
    roles: HashMap<ScriptBuf, Role>,
    /// The lots and batons of the genesis.
    founding_roles: HashMap<OutPoint, Role>,
    founding_txids: HashSet<Txid>,
    /// The coins that users pay deposits from.
    funding: HashSet<OutPoint>,
}

/// An input, with the output that it spends.
type Spent<'a> = (&'a TxIn, Output);

/// What a spend of `lot` is, if this other input of it is a receipt.
fn redeem((input, output): &Spent, lot: &Output) -> Option<Kind> {
    let Role::Receipt(operator) = output.role else { return None };
    Some(Kind::Redeem { operator, receipt: input.previous_output, value: lot.value })
}

fn purpose_of(kind: &Kind, spent: &[Spent], outputs: &[Output]) -> Purpose {
    let spends = |is_it: fn(Role) -> bool| spent.iter().any(|(_, output)| is_it(output.role));
    let is_branch = matches!(spent, [(_, node)] if node.role == Role::Fitting
        && outputs.first().is_some_and(|child| child.script == node.script));
    match kind {
        Kind::Sweep { .. } if spends(|role| matches!(role, Role::Lot | Role::EscapeOutput)) => {
            Purpose::Migrations
        }
        Kind::Sweep { .. } | Kind::OverdueSweep(_) => Purpose::Sweeps,
        Kind::Refund => Purpose::Deposits,
        Kind::Payout(_) | Kind::EscapePayout => Purpose::Payouts,
        Kind::QuayCommitment(_) => Purpose::Commitments,
        Kind::Claim(_) | Kind::Take { .. } | Kind::Redeem { .. } => Purpose::Claims,
        Kind::Other if spent.is_empty() => Purpose::Deposits,
        Kind::Other if spends(|role| matches!(role, Role::Receipt(_))) => Purpose::Claims,
        Kind::Other if spends(|role| matches!(role, Role::Wallet(_))) => Purpose::Upkeep,
        Kind::Other if is_branch => Purpose::Stakes,
        Kind::Other => Purpose::Other,
    }
}

impl Chain {
    pub fn read(folder: &Path, founding: &Founding, notes: &Notes) -> anyhow::Result<Self> {
        let mut reader = Reader::new(founding, notes)?;
        for entry in record::entries(folder)? {
            if let Entry::KeelchainBlock(block) = entry? {
                reader.add_block(&block)?;
            }
        }
        let chain = reader.chain;
        let tip = founding.keelchain.tip.hash;
        chain.block(&tip).context("the record lacks the Keelchain block that Quay began on")?;
        Ok(chain)
    }
}

impl<'a> Reader<'a> {
    fn new(founding: &Founding, notes: &'a Notes) -> anyhow::Result<Self> {
        let mut roles = HashMap::new();
        for context in notes.contexts.values() {
            roles.insert(context.stake_script(Claimant::Quay)?.into(), Role::Fitting);
        }
        let context = notes.latest.context()?;
        for (id, _) in notes.latest.operators_so_far() {
            roles.insert(context.wallet(id)?.script_pubkey().into(), Role::Wallet(id));
            roles.insert(context.receipt(id)?.script_pubkey().into(), Role::Receipt(id));
            roles.insert(context.stake_script(Claimant::Operator(id))?.into(), Role::Fitting);
        }
        let lots = founding.lots.values().map(|lot| (lot.outpoint, Role::Lot));
        let batons = founding.batons.values().map(|baton| (*baton, Role::Baton));
        let founding_roles: HashMap<_, _> = lots.chain(batons).collect();
        Ok(Self {
            chain: Chain::default(),
            notes,
            roles,
            founding_txids: founding_roles.keys().map(|outpoint| outpoint.txid).collect(),
            founding_roles,
            funding: notes.deposits.iter().map(|deposit| deposit.funding).collect(),
        })
    }

    fn add_block(&mut self, entry: &KeelchainBlock) -> anyhow::Result<()> {
        let KeelchainBlock { height, connected_ms, disconnected_ms, .. } = *entry;
        let block: bitcoin::Block = consensus::deserialize(&entry.block)?;
        let txids: Vec<_> = block.txdata.iter().map(|it| it.compute_txid()).collect();
        let root = bitcoin::merkle_tree::calculate_root(txids.iter().map(|it| it.to_raw_hash()));
        ensure!(
            root == Some(block.header.merkle_root.to_raw_hash()),
            "Keelchain block {height} doesn't hold what its header says"
        );
        let (index, parent) =
            (BlockIndex(self.chain.blocks.len()), self.chain.block(&block.header.prev_blockhash));
        let is_final = disconnected_ms.is_none();
        ensure!(
            parent.map_or(0, |parent| self.chain[parent].height + 1) == height
                && (!is_final || parent == self.chain.best.last().copied()),
            "the record lacks the parent of Keelchain block {height}"
        );

        let mut transactions = Vec::new();
        for (transaction, txid) in block.txdata.iter().zip(txids) {
            let Some(known) = self.chain.find(&txid).or_else(|| self.add(transaction, txid)) else {
                continue;
            };
            self.chain.transactions[known.0 as usize].blocks.push(index);
            transactions.push(known);
            for outpoint in transaction.input.iter().map(|input| input.previous_output) {
                let role = self.chain.output(&outpoint).map(|output| output.role);
                let matters = matches!(
                    role,
                    Some(
                        Role::Deposit
                            | Role::TakeConnector
                            | Role::Lot
                            | Role::OverdueLot
                            | Role::Receipt(_)
                    )
                );
                if is_final && (matters || self.funding.contains(&outpoint)) {
                    self.chain.spenders.insert(outpoint, known);
                }
            }
        }
        self.chain.blocks.push(Block { height, parent, connected_ms, transactions });
        self.chain.by_hash.insert(block.block_hash(), index);
        self.chain.best.extend(is_final.then_some(index));
        Ok(())
    }

    /// Keeps a transaction, unless it is a stranger's.
    fn add(&mut self, transaction: &bitcoin::Transaction, txid: Txid) -> Option<TransactionIndex> {
        let inputs = transaction.input.iter();
        let spent = inputs.filter_map(|it| Some((it, self.chain.output(&it.previous_output)?)));
        let spent: Vec<Spent> = spent.filter(|(_, it)| it.role != Role::Other).collect();
        let scripts = || transaction.output.iter().map(|output| &output.script_pubkey);
        let is_ours = !spent.is_empty()
            || scripts().any(|script| self.notes.addresses.contains_key(script))
            || transaction.input.iter().any(|input| self.funding.contains(&input.previous_output));
        let is_stake_donation = self.founding_txids.contains(&txid)
            || scripts().any(|script| self.roles.contains_key(script));
        if !is_ours && !is_stake_donation {
            return None;
        }

        let mut kind = self.kind_of((transaction, txid), &spent);
        let mut outputs = Vec::with_capacity(transaction.output.len());
        for (vout, output) in (0..).zip(&transaction.output) {
            let (outpoint, script) = (OutPoint::new(txid, vout), &output.script_pubkey);
            let role = self.role_of(outpoint, script, &kind, &spent);
            outputs.push(Output { value: output.value, script: self.number(script), role });
        }
        let inflows = outputs.iter().map(|output| (output.role, signed(output.value)));
        let flows = inflows.chain(spent.iter().map(|(_, it)| (it.role, -signed(it.value))));
        let (mut vault_change, mut wallet_changes) = (SignedAmount::ZERO, Vec::new());
        for (role, change) in flows {
            match role {
                Role::Lot | Role::EscapeOutput => vault_change += change,
                Role::Wallet(operator) => wallet_changes.push((operator, change)),
                _ => {}
            }
        }
        if let Kind::Sweep { deposits, lost, .. } = &mut kind {
            *lost = signed(deposits.iter().map(|swept| swept.value).sum()) - vault_change;
        }
        let purpose = purpose_of(&kind, &spent, &outputs);
        let vbytes = if is_ours { transaction.vsize() as u64 } else { 0 };
        let (index, outputs, blocks) =
            (TransactionIndex(self.chain.transactions.len() as u32), outputs.into(), Vec::new());
        let stated_credit = Payout::credit_stated_by(transaction);
        let kept = Transaction {
            txid,
            kind,
            purpose,
            outputs,
            stated_credit,
            vbytes,
            vault_change,
            wallet_changes,
            blocks,
        };
        self.chain.transactions.push(kept);
        self.chain.by_txid.insert(txid, index);
        Some(index)
    }

    fn number(&mut self, script: &Script) -> ScriptIndex {
        self.chain.script(script).unwrap_or_else(|| {
            let index = ScriptIndex(self.chain.scripts.len() as u32);
            self.chain.scripts.insert(script.into(), index);
            self.chain.terms.extend(self.notes.addresses.get(script).map(|terms| (index, *terms)));
            index
        })
    }

    fn kind_of(&self, (transaction, txid): (&bitcoin::Transaction, Txid), spent: &[Spent]) -> Kind {
        let spending = |role| spent.iter().filter(move |(_, output)| output.role == role);
        let deposits: Vec<_> = spending(Role::Deposit).filter_map(|it| self.swept(it)).collect();
        if !deposits.is_empty() {
            let empty = transaction.output.iter().filter(|it| it.value == Amount::ZERO);
            let commitment = self.commitment(spent);
            let is_committed = empty.map(|it| &it.script_pubkey).eq(&commitment);
            if is_committed && commitment.is_some() && self.notes.late_txids.contains(&txid) {
                return Kind::OverdueSweep(deposits);
            }
            return Kind::Sweep { deposits, lost: SignedAmount::ZERO, is_committed };
        }
        if spending(Role::Deposit).next().is_some() {
            return Kind::Refund;
        }
        if let Some((_, lot)) = spending(Role::Lot).next() {
            let claims = spending(Role::TakeConnector)
                .map(|(take_connector, _)| take_connector.previous_output.txid);
            let claim = claims.filter_map(|txid| self.chain.find(&txid)).next();
            return match claim.map(|claim| &self.chain[claim].kind) {
                Some(&Kind::Claim(ClaimTag { lot: number, claimant: Claimant::Operator(id) })) => {
                    Kind::Take { operator: id, lot: number, value: lot.value }
                }
                _ => (spent.iter().find_map(|it| redeem(it, lot)))
                    .or_else(|| self.prompt_take(transaction, lot))
                    .unwrap_or(Kind::Other),
            };
        }
        if spending(Role::Baton).next().is_some() {
            let receipt = transaction.output.get(Payout::RECEIPT_VOUT as usize);
            return match receipt.and_then(|output| self.roles.get(&output.script_pubkey)) {
                _ if spending(Role::EscapeOutput).next().is_some() => Kind::EscapePayout,
                Some(Role::Receipt(operator)) => Kind::Payout(*operator),
                _ => QuayCommitment::read(transaction).map_or(Kind::Other, Kind::QuayCommitment),
            };
        }
        // Anyone can write a tag, but only its claimant can spend one of that claimant's stake
        // outputs.
        let spends_own_stake_output = |tag: &ClaimTag| {
            let stake_outputs =
                self.notes.contexts.values().flat_map(|it| it.stake_script(tag.claimant));
            let mut stake_outputs = stake_outputs.filter_map(|script| self.chain.script(script));
            stake_outputs
                .any(|stake_output| spent.iter().any(|(_, output)| output.script == stake_output))
        };
        ClaimTag::read(transaction).filter(spends_own_stake_output).map_or(Kind::Other, Kind::Claim)
    }

    /// What a spend of `lot` alone is, if it pays the wallet of the claimant that its tag names.
    fn prompt_take(&self, transaction: &bitcoin::Transaction, lot: &Output) -> Option<Kind> {
        let ClaimTag { lot: number, claimant } = PromptTake::tag_of(transaction)?;
        let &Role::Wallet(operator) = self.roles.get(&transaction.output[0].script_pubkey)? else {
            return None;
        };
        let take = Kind::Take { operator, lot: number, value: lot.value };
        (claimant == Claimant::Operator(operator)).then_some(take)
    }

    /// The output that commits to these deposits' addresses and amounts, if all are deposits.
    fn commitment(&self, spent: &[Spent]) -> Option<ScriptBuf> {
        let mut paid = b"ferrybridge/deposits\0".to_vec();
        for (_, output) in spent {
            let (roster, terms) = self.chain.terms.get(&output.script)?;
            paid.extend(
                DepositOutput::tweak(self.notes.contexts.get(roster)?, terms).to_byte_array(),
            );
            paid.extend(output.value.to_sat().to_le_bytes());
        }
        Some(ScriptBuf::new_op_return(sha256::Hash::hash(&paid).to_byte_array()))
    }

    /// Nothing, if the deposit is spent by the timelocked script that names its refund key.
    fn swept(&self, (input, output): &Spent) -> Option<Swept> {
        let (_, terms) = self.chain.terms.get(&output.script)?;
        let key = terms.refund_key.serialize();
        let leaf = input.witness.taproot_leaf_script().map(|leaf| leaf.script.as_bytes());
        let is_refund = input.sequence.is_relative_lock_time()
            && leaf.is_some_and(|leaf| leaf.windows(key.len()).any(|bytes| bytes == key));
        let (deposit, account) = (input.previous_output, AccountId(terms.account));
        (!is_refund).then_some(Swept { deposit, account, value: output.value })
    }

    fn role_of(&self, outpoint: OutPoint, script: &Script, maker: &Kind, spent: &[Spent]) -> Role {
        let spends = |role| spent.iter().any(|(_, output)| output.role == role);
        let contexts = || self.notes.contexts.values();
        if let Some(role) = self.founding_roles.get(&outpoint).or(self.roles.get(script)) {
            *role
        } else if self.notes.addresses.contains_key(script) {
            Role::Deposit
        } else if spends(Role::Baton) && contexts().any(|it| script == it.baton().script_pubkey()) {
            Role::Baton
        } else if (spends(Role::Lot) || spends(Role::EscapeOutput))
            && contexts().any(|it| script == it.escape_output().script_pubkey())
        {
            Role::EscapeOutput
        } else {
            match maker {
                // That it pays a real covenant is checked against Quay's row for the lot.
                Kind::Sweep { .. } if script.is_p2tr() => Role::Lot,
                Kind::OverdueSweep(_) if script.is_p2tr() => Role::OverdueLot,
                Kind::Claim(_) if outpoint.vout == 0 => Role::TakeConnector,
                Kind::Claim(_) => Role::Fitting,
                _ if !spent.is_empty() && *script == *ScriptBuf::new_p2a() => Role::Fitting,
                _ => Role::Other,
            }
        }
    }
}
