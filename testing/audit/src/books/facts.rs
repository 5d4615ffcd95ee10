//! Checking what Quay says of Keelchain against Keelchain, and booking what it says is buried.

use bitcoin::{Amount, SignedAmount};
use quay_state::QuayHeight;
use quay_state::bridge::{Facts, FalseClaim, Mined};
use tx_graph::{ClaimTag, Claimant};

use super::{Books, Mint, Slashing};
use crate::chain::{BlockIndex, Kind, Role, Swept, TransactionIndex};
use crate::findings::{Promise, Violations};
use crate::units::signed;

/// The first to report a false claim gets this fraction of the bond.
const BOND_PER_BOUNTY: u64 = 10;

impl Books<'_> {
    pub(super) fn enter_facts(&mut self, facts: &Facts, found: &mut Violations) {
        let (chain, height) = (self.chain, self.height);
        for _ in self.tip.height.0..facts.tip.height.0 {
            self.tariff.enter_keelchain_block();
        }
        let is_new_tip = std::mem::replace(&mut self.tip, facts.tip) != facts.tip;
        (self.page.buried, self.page.tip) = (facts.buried.height.0, facts.tip.hash);
        self.page.has_partial_facts = facts.is_partial;
        self.return_reclaimed();

        let tip = chain.block(&facts.tip.hash).filter(|it| chain[*it].height == facts.tip.height.0);
        let Some(tip) = tip else {
            let text =
                format!("Quay block {height} follows a Keelchain block that was never mined");
            return found.add(Promise::Backed, text);
        };
        let deep_enough = chain[tip].height.saturating_sub(self.founding.cover_blocks());
        if self.page.buried > deep_enough
            || chain.ancestor(tip, self.page.buried) != chain.block(&facts.buried.hash)
        {
            let buried = self.page.buried;
            let text =
                format!("Quay block {height} says Keelchain block {buried} is buried; it isn't");
            found.add(Promise::Backed, text);
        }
        for spend in facts.spends.iter().filter(|it| it.by.height <= facts.buried.height) {
            self.settle(spend.by, tip, found);
        }
        if is_new_tip {
            let is_accused = |id: &_| facts.false_claims.iter().any(|it| it.operator == *id);
            self.reporters.retain(|operator, _| is_accused(operator));
            for claim in facts.false_claims.iter().filter(|it| it.height <= facts.buried.height) {
                self.slash(claim, tip, found);
            }
        }
    }

    /// Whether, after Quay block `at`, partial facts had left a transaction for later ones.
    pub fn is_put_off(&self, index: TransactionIndex, at: QuayHeight) -> bool {
        self.page(at).is_ok_and(|page| page.has_partial_facts)
            && self.settled.get(&index).is_none_or(|settled_at| *settled_at > at)
    }

    fn settle(&mut self, by: Mined, tip: BlockIndex, found: &mut Violations) {
        let chain = self.chain;
        let is_there = |it: &TransactionIndex| chain.height_under(tip, *it) == Some(by.height.0);
        let Some(index) = chain.find(&by.txid).filter(is_there) else {
            let (height, Mined { txid, height: said }) = (self.height, by);
            let text = format!("Quay block {height} acts on {txid}, not in Keelchain block {said}");
            return found.add(Promise::Backed, text);
        };
        if self.settled.contains_key(&index) {
            return;
        }
        self.settled.insert(index, self.height);
        self.page.vault += chain[index].vault_change;
        match chain[index].kind {
            Kind::Sweep { ref deposits, lost, .. } => self.mint(index, deposits, lost, found),
            Kind::OverdueSweep(ref deposits) => self.pass_on_advances(index, deposits),
            Kind::QuayCommitment(says) => {
                let page = usize::try_from(says.height).ok().and_then(|at| self.pages.get(at));
                if page.is_none_or(|page| page.digest.0 != says.digest) {
                    let (txid, height) = (by.txid, says.height);
                    let text = format!("{txid} commits to a block {height} that Quay has dropped");
                    found.add(Promise::Final, text);
                }
            }
            Kind::Payout(_) | Kind::EscapePayout => self.settle_payout(index, found),
            Kind::Take { operator, value, .. } | Kind::Redeem { operator, value, .. }
                if self.was_asked_for(&chain[index].kind) =>
            {
                let Some(account) = self.creditor(operator) else { return };
                self.accounts.change(account).due -= signed(value);
                self.page.redeemed += signed(value);
            }
            _ => {}
        }
    }

    /// Deposits share equally what their Sweep didn't put in the vault.
    fn mint(
        &mut self,
        sweep: TransactionIndex,
        deposits: &[Swept],
        lost: SignedAmount,
        found: &mut Violations,
    ) {
        let transaction = &self.chain[sweep];
        if transaction.outputs.iter().any(|it| it.role != Role::Lot && it.value > Amount::ZERO) {
            let text = format!("{} sends deposited coins outside the vault", transaction.txid);
            found.add(Promise::MintedOnce, text);
        }
        if matches!(transaction.kind, Kind::Sweep { is_committed: false, .. }) {
            let text = format!("{} doesn't commit to just its deposits", transaction.txid);
            found.add(Promise::MintedOnce, text);
        }
        let share = (lost.to_sat().max(0) as u64).div_ceil(deposits.len() as u64);
        for &Swept { deposit, account, value } in deposits {
            let amount = value.checked_sub(Amount::from_sat(share)).unwrap_or_default();
            let percent =
                self.chain.deposit(&deposit).map_or(0, |(terms, _)| terms.fee_cap.percent());
            let cap = (value * percent.into() / 100).min(Amount::ONE_BTC);
            // An operator's own deposit may pay for a migration.
            if share > cap.to_sat() && self.seat_of(account).is_none() {
                let text =
                    format!("deposit {deposit} paid {share} units for its Sweep, over its cap");
                found.add(Promise::MintedOnce, text);
            }
            if self.mints.insert(deposit, Mint { at: self.height, amount, sweep }).is_some() {
                found.add(Promise::MintedOnce, format!("deposit {deposit} was minted twice"));
            }
            let own = self.repay_advance(deposit, (transaction.txid, amount), found);
            self.accounts.credit(account, signed(own));
            self.page.issued += signed(amount);
        }
    }

    fn slash(&mut self, claim: &FalseClaim, tip: BlockIndex, found: &mut Violations) {
        let (chain, operator, lot) = (self.chain, claim.operator, claim.lot.0);
        if self.slashings.contains_key(&operator) {
            return;
        }
        let Some(bond) = self.forfeit_bond(operator) else { return };
        self.slashings.insert(operator, Slashing { lot, bond });
        self.page.issued -= signed(bond);
        let holder = self.seats[&self.rotated_to_at(operator, self.height)].account;
        self.note_gain(holder, "bond_lost", -signed(bond));
        if let Some(reporter) = self.reporters.remove(&operator) {
            self.accounts.credit(reporter, signed(bond / BOND_PER_BOUNTY));
            self.note_gain(reporter, "bounties", signed(bond / BOND_PER_BOUNTY));
            self.page.issued += signed(bond / BOND_PER_BOUNTY);
        }

        let tag = ClaimTag { lot, claimant: Claimant::Operator(operator) };
        let is_claim =
            |it: &TransactionIndex| matches!(chain[*it].kind, Kind::Claim(own) if own == tag);
        let block = chain.ancestor(tip, claim.height.0);
        if !block.is_some_and(|block| chain[block].transactions.iter().any(is_claim)) {
            let text = format!("operator {} lost its bond for a Claim never mined", operator.0);
            found.add(Promise::Earned, text);
        }
    }
}
