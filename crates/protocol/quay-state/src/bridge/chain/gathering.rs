//! Working out [`Facts`] from a [`View`]. Proposer and voters run the same function, and its result
//! depends only on Quay's state and on the chain up to the tip that it is given.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use bitcoin::{OutPoint, Txid, constants::COINBASE_MATURITY};
use params::KeelHeight;
use tx_graph::{Claimant, Coin, OperatorId, RosterId};

use super::facts::{ARRIVALS_MAX, STAKE_DONATIONS_MAX};
use super::outputs::{Output, Outputs};
use super::view::{Place, Summary};
use crate::bridge::{
    Arrival, Facts, FalseClaim, KeelBlockId, Lot, LotId, Mined, MinedCommitment, SCANNED_MAX,
    Spend, Subject, View,
};
use crate::budget::{Budget, DERIVE, WRITE};
use crate::{OutputKey, State};

/// Why a view has no facts to give.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Unknown {
    /// It may have them once it has followed Keelchain further.
    #[error("this node's view of Keelchain lacks blocks that Quay has seen")]
    Behind,
    /// Nothing may be minted or sealed on this branch.
    #[error("a reorg removed a Keelchain block that Quay had taken as buried")]
    DeepReorg,
}

impl State {
    /// The oldest block that facts can depend on: an older deposit can already be refunded.
    pub fn first_needed_block(&self) -> KeelHeight {
        let oldest_deposit =
            KeelHeight(self.tip().0.saturating_sub(self.params().refund_blocks.into()));
        oldest_deposit.max(self.keelchain().founded)
    }
}

impl View {
    /// Whether this view holds the block that Quay takes as buried, and all else that it needs.
    pub fn check(&self, state: &State) -> Result<(), Unknown> {
        self.check_holds(state, state.keelchain().buried)?;
        self.check_holds(state, state.settled_block())
    }

    fn check_holds(&self, state: &State, buried: KeelBlockId) -> Result<(), Unknown> {
        // A different block at this height shows a deep reorg only if the view has buried it.
        // Otherwise the view is on the losing side of a shallow reorg, and has yet to switch.
        let depth = self.tip().map_or(0, |tip| buried.height.depth_at(tip.height));
        match self.block_id(buried.height) {
            Some(own) if own == buried && self.first() <= state.first_needed_block() => Ok(()),
            Some(own) if own != buried && depth >= state.params().burial_blocks.into() => {
                Err(Unknown::DeepReorg)
            }
            _ => Err(Unknown::Behind),
        }
    }

    /// What a proposer should put in a block on top of `state`, if anything. Quay moves a few
    /// Keelchain blocks at most, so that facts stay small however far behind it is.
    pub fn news(&self, state: &State) -> Result<Option<Facts>, Unknown> {
        self.news_up_to(state, KeelHeight(u32::MAX))
    }

    /// The same, for voters whose views reach only as far as `shared`.
    pub fn news_up_to(&self, state: &State, shared: KeelHeight) -> Result<Option<Facts>, Unknown> {
        self.check(state)?;
        let shared = shared.max(state.tip());
        // After a reorg, a voter whose view has not grown past Quay's tip is still on the old branch.
        if shared == state.tip()
            && self.tip().is_some_and(|own| own.height > shared)
            && self.block_id(shared) != Some(state.keelchain().tip)
        {
            return Ok(None);
        }
        let mut heights = (state.tip().0..=state.next_tip().min(shared).0).rev();
        let tip = heights.find_map(|height| self.block_id(KeelHeight(height)));
        let mut facts = self.gather(state, tip.ok_or(Unknown::Behind)?)?;
        // Voters may not have the newest block yet.
        let reached = self.tip().map(|own| KeelHeight(own.height.0.saturating_sub(1)).min(shared));
        facts.reached = reached.filter(|height| *height > facts.tip.height);
        let is_news = facts.tip != state.keelchain().tip
            || !facts.arrivals.is_empty()
            || state.next_unread(facts.tip.height) != state.first_unread()
            || !state.agenda.is_empty()
            || state.unread_donations.contains(&())
            || state.unscanned.len() >= SCANNED_MAX;
        Ok(is_news.then_some(facts))
    }

    /// Whether a voter should accept `facts` on top of `state`.
    pub fn agrees(&self, state: &State, facts: &Facts) -> Result<bool, Unknown> {
        if !(state.tip()..=state.next_tip()).contains(&facts.tip.height) {
            return Ok(false);
        }
        self.check(state)?;
        if self.block_id(facts.tip.height) != Some(facts.tip)
            || facts.reached > self.tip().map(|own| own.height)
        {
            return Err(Unknown::Behind);
        }
        if self.tip().is_some_and(|own| state.hides_a_halt(facts, own.height)) {
            return Ok(false);
        }
        Ok(Facts { reached: facts.reached, ..self.gather(state, facts.tip)? } == *facts)
    }

    fn gather(&self, state: &State, tip: KeelBlockId) -> Result<Facts, Unknown> {
        let known = state.keelchain();
        let buried = self.block_id(state.buried_by(tip.height)).ok_or(Unknown::Behind)?;
        let survey = Survey { view: self, state, tip: tip.height, buried: buried.height };
        let is_reorg = self.block_id(known.tip.height) != Some(known.tip);
        let unseen = if is_reorg { state.last_read_buried() } else { known.tip.height } + 1u32;
        // Partial facts may have left out deposits that a reorg touched, even in the block that
        // those facts buried.
        let in_doubt = if state.has_partial_facts() { state.last_read_buried() } else { unseen };
        let found = survey.payments(in_doubt, unseen);
        let mut vanished = survey.vanished(in_doubt, &found);
        let mut arrivals = survey.changed(found);
        let mut left_out = arrivals.iter().skip(ARRIVALS_MAX);
        let is_partial = vanished.len() > ARRIVALS_MAX
            || left_out.any(|it| state.watches.contains(&it.outpoint));
        vanished.truncate(ARRIVALS_MAX);
        arrivals.truncate(ARRIVALS_MAX);
        let donations = survey.stake_donations().into_iter();
        let (timely, late_donations): (Vec<_>, _) =
            donations.partition(|(roster, _)| *roster == state.resealed_roster());
        let mut facts = Facts {
            tip,
            buried,
            vanished,
            arrivals,
            unspent: Vec::new(),
            spends: Vec::new(),
            false_claims: Vec::new(),
            double_spenders: Vec::new(),
            stake_donations: timely.into_iter().map(|(_, root)| root).collect(),
            is_partial,
            reached: None,
            time_s: self.block(tip.height).ok_or(Unknown::Behind)?.time_s,
            late_donations,
            unapproved_commitments: Vec::new(),
        };
        if tip != known.tip || state.has_partial_facts() {
            survey.add_spends(&mut facts);
        }
        if tip != known.tip {
            facts.false_claims = survey.false_claims();
            facts.double_spenders = survey.double_spenders();
        }
        Ok(facts)
    }
}

/// A view cut to the blocks that every voter is sure to have.
struct Survey<'a> {
    view: &'a View,
    state: &'a State,
    tip: KeelHeight,
    buried: KeelHeight,
}

impl Survey<'_> {
    fn blocks(&self, from: KeelHeight) -> impl Iterator<Item = (KeelHeight, &Summary)> {
        (from.0..=self.tip.0).map(KeelHeight).filter_map(|at| Some((at, self.view.block(at)?)))
    }

    /// The outputs that each height makes spendable, with the block that holds them. A coinbase's count
    /// only once they are mature, or they would keep their whole Sweep from being mined.
    fn spendable_outputs(
        &self,
    ) -> impl Iterator<Item = (KeelHeight, (KeelHeight, &Summary), &Outputs)> {
        let all = self.blocks(self.state.first_needed_block()).flat_map(|at @ (mined, block)| {
            [(mined, at, &block.outputs), (mined + COINBASE_MATURITY, at, &block.coinbase)]
        });
        all.filter(|(height, _, outputs)| *height <= self.tip && !outputs.is_empty())
    }

    fn spend_of(&self, outpoint: &OutPoint) -> Option<(Place, Mined)> {
        let place = self.view.place_of_spend(outpoint)?;
        let is_known = (self.state.first_needed_block()..=self.tip).contains(&place.height);
        is_known.then(|| (place, self.view.mined_at(place)))
    }

    /// The deposits to report: known ones in the blocks from `in_doubt` on, new ones in the blocks
    /// whose deposits Quay reads now, and earlier ones to addresses that were just opened.
    fn payments(&self, in_doubt: KeelHeight, unseen: KeelHeight) -> BTreeMap<OutPoint, Arrival> {
        let (mut found, keys) = (BTreeMap::new(), self.state.keys_to_scan());
        let arrival = |(height, block, output): (KeelHeight, &Summary, &Output)| {
            let outpoint = OutPoint::new(block.txid(output.transaction), output.vout);
            (outpoint, Arrival { outpoint, value: output.value, key: output.key, height })
        };
        // A deposit whose spend is buried has ended, and its row may have left for the archive.
        // After a deep reorg, so has one whose spend Quay settled on the lost branch.
        let has_ended_before =
            |it| self.view.spender(&it).is_some_and(|by| self.state.is_reburied(by));
        let has_ended = |it| {
            has_ended_before(it)
                || self.spend_of(&it).is_some_and(|(_, by)| by.height <= self.buried)
        };
        // Those that Quay has been told of must make way for the rest. Dust crowds out no deposit,
        // and there may be too much of it to look up.
        let may_be_news = |placed: &(KeelHeight, &Summary, &Output)| {
            placed.2.value < self.state.settings().deposit_min || {
                let (outpoint, _) = arrival(*placed);
                let known_at = self.state.deposits.get(&outpoint).and_then(|it| it.mined);
                known_at != Some(placed.0) && !has_ended(outpoint)
            }
        };
        let (mut earlier, unread) = (Vec::new(), self.state.next_unread(self.tip));
        for (height, (mined, block), outputs) in self.spendable_outputs() {
            let placed = |output| (mined, block, output);
            if height >= in_doubt {
                // A known deposit must be found again even if its address has closed since.
                let all = outputs.iter().map(placed).map(arrival);
                found.extend(all.filter(|(outpoint, _)| self.is_watched_deposit(outpoint)));
            }
            if height >= unseen {
                let deposits = outputs.iter().filter(|it| self.is_wanted(it.key, height < unread));
                found
                    .extend(deposits.map(placed).map(arrival).filter(|it| !has_ended_before(it.0)));
            } else if height < self.state.first_unread() {
                let deposits = keys.iter().flat_map(|key| outputs.paying(*key));
                earlier.extend(deposits.map(placed).filter(may_be_news));
            } else if height < unread {
                let deposits = outputs.iter().filter(|it| self.is_wanted(it.key, true));
                earlier.extend(deposits.map(placed).filter(may_be_news));
            }
            // One address may have been paid in every output of every block, so keep only the
            // largest.
            if earlier.len() > ARRIVALS_MAX {
                earlier.select_nth_unstable_by_key(ARRIVALS_MAX, |(height, _, output)| {
                    (std::cmp::Reverse(output.value), *height, output.transaction, output.vout)
                });
                earlier.truncate(ARRIVALS_MAX);
            }
        }
        found.extend(earlier.into_iter().map(arrival).filter(|(it, _)| !has_ended(*it)));
        found
    }

    /// Whether to report a payment to `key`, which must be an open address. In a block whose
    /// deposits Quay hasn't read yet only a migration fee counts, so that migrations don't wait for
    /// a backlog of deposits.
    fn is_wanted(&self, key: OutputKey, is_read: bool) -> bool {
        let is_migration_fee = |id| {
            self.state.addresses.get(id).is_some_and(|it| self.state.is_migration_fee(it.terms))
        };
        self.state.address_keys.get(&key).is_some_and(|id| is_read || is_migration_fee(id))
    }

    fn is_watched_deposit(&self, outpoint: &OutPoint) -> bool {
        self.state.watches.get(outpoint).is_some_and(|it| it.subject == Subject::Deposit)
    }

    /// The deposits that Quay doesn't have at that height. If they are too many, the largest are first.
    fn changed(&self, found: BTreeMap<OutPoint, Arrival>) -> Vec<Arrival> {
        let known_at = |outpoint| self.state.deposits.get(&outpoint).and_then(|it| it.mined);
        let mut arrivals: Vec<_> =
            found.into_values().filter(|it| known_at(it.outpoint) != Some(it.height)).collect();
        if arrivals.len() > ARRIVALS_MAX {
            arrivals.sort_by_key(|arrival| std::cmp::Reverse(arrival.value));
        }
        arrivals
    }

    /// The newly buried donations, each with the first roster of the committee whose script it pays.
    fn stake_donations(&self) -> Vec<(RosterId, Coin)> {
        if self.state.first_with_unread_donations() > self.buried {
            return Vec::new();
        }
        let paid_to = |roster| self.donations_to(roster).into_iter().map(move |it| (roster, it));
        self.state.sealing_committees().flat_map(paid_to).take(STAKE_DONATIONS_MAX).collect()
    }

    fn donations_to(&self, roster: RosterId) -> Vec<Coin> {
        let newly_buried = self.state.first_with_unread_donations().0..=self.buried.0;
        let (mut roots, list) =
            (Vec::new(), std::cell::LazyCell::new(|| self.state.listed_donations(roster)));
        for size in self.state.donation_sizes() {
            let Some(key) = self.state.donation_key_for(roster, size) else { continue };
            for height in newly_buried.clone().map(KeelHeight) {
                let is_listed = |price| list.iter().any(|it| it.1 == price);
                let paid = self.view.possible_roots(height, key, is_listed);
                roots.extend(paid.into_iter().filter(|coin| {
                    let donation = self.state.donation_among(roster, &list, *coin);
                    donation.is_some_and(|(tree, _)| tree.stake_size == size)
                }));
            }
        }
        roots
    }

    /// The deposits that Quay has in a block from `in_doubt` on, and that are no longer mined.
    fn vanished(&self, in_doubt: KeelHeight, found: &BTreeMap<OutPoint, Arrival>) -> Vec<OutPoint> {
        if in_doubt > self.state.tip() {
            return Vec::new();
        }
        let watched = self.state.watches.iter().filter(|(_, it)| it.subject == Subject::Deposit);
        let is_gone = |outpoint: &OutPoint| {
            let mined = self.state.deposits.get(outpoint).and_then(|deposit| deposit.mined);
            mined.is_some_and(|at| at >= in_doubt) && !found.contains_key(outpoint)
        };
        watched.map(|(outpoint, _)| *outpoint).filter(is_gone).collect()
    }

    /// Adds the outputs that a reorg unspent, and then the oldest spends, as far as the budget goes.
    fn add_spends(&self, facts: &mut Facts) {
        let (unspent, spends, mut found) = (&mut facts.unspent, &mut facts.spends, BTreeMap::new());
        for (outpoint, watch) in self.state.watches.iter() {
            match self.spend_of(outpoint) {
                None if watch.spender.is_some() => unspent.push(*outpoint),
                Some((place, by)) if watch.spender != Some(by) || by.height <= self.buried => {
                    found.insert(place, (by, *outpoint, watch.subject));
                    // Quay will watch the baton that it adopts, so that baton's spend is due too.
                    let mut link = (*outpoint, by);
                    while let Some(adopted) = self.unapproved_commitment(watch.subject, link)
                        && let baton = adopted.next_baton().outpoint
                        && let Some((place, by)) = self.spend_of(&baton)
                    {
                        found.insert(place, (by, baton, watch.subject));
                        link = (baton, by);
                    }
                }
                _ => {}
            }
        }
        let (mut budget, mut ended, count) = (Budget::SPENDS, BTreeSet::new(), unspent.len());
        budget.charge(2 * WRITE * facts.vanished.len());
        unspent.retain(|_| budget.allows(2 * WRITE));
        facts.is_partial |= unspent.len() < count;
        for (place, (by, outpoint, subject)) in found {
            let is_refund = subject == Subject::Deposit && self.view.takes_refund_path(place);
            let refund = is_refund.then_some(outpoint);
            if let Some(last) = spends.last_mut().filter(|last| last.by == by) {
                last.outpoints.push(outpoint);
                last.refunds.extend(refund);
            } else if budget.allows(4 * WRITE) {
                spends.push(Spend {
                    by,
                    outpoints: vec![outpoint],
                    refunds: Vec::from_iter(refund),
                });
                let unapproved = self.unapproved_commitment(subject, (outpoint, by));
                facts.unapproved_commitments.extend(unapproved);
            } else {
                facts.is_partial = true;
                break;
            }
            budget.charge(2 * WRITE);
            if by.height <= self.buried {
                budget.charge(self.state.burial_cost((outpoint, subject), by, &mut ended));
            }
        }
        // A Sweep with that many graphs has used up the budget, so it is the last.
        let buried = spends.last().filter(|last| last.by.height <= self.buried);
        facts.is_partial |= buried.is_some_and(|it| self.state.graphs_ahead_of(it).is_some());
    }

    /// The commitment that spends a baton, if it is buried and Quay never approved it.
    fn unapproved_commitment(
        &self,
        subject: Subject,
        (outpoint, by): (OutPoint, Mined),
    ) -> Option<MinedCommitment> {
        let is_unapproved = matches!(subject, Subject::Baton(_))
            && by.height <= self.buried
            && !self.state.commitments.contains(&(outpoint, by.txid));
        is_unapproved.then(|| self.view.commitment(by))?
    }

    /// Each serving operator's oldest Claim that Quay approved no Release for. Anyone can write a
    /// Claim's tag, so only a transaction with the derived Claim's txid counts.
    ///
    /// The blocks that are newly buried are examined whole. The later ones give only hints, so they get
    /// what is left of the budget, and are examined again with each block until they are buried.
    fn false_claims(&self) -> Vec<FalseClaim> {
        let mut unaccused: BTreeSet<_> = self.state.serving_operators().collect();
        let (mut claims, mut budget) = (Vec::new(), Budget::SPENDS);
        for (height, block) in self.blocks(self.state.last_read_buried() + 1u32) {
            for (tag, txid) in &block.claims {
                if let Claimant::Operator(operator) = tag.claimant
                    && unaccused.contains(&operator)
                    && let Some(lot) = self.state.lots.get(&LotId(tag.lot))
                    && !lot.answered.contains(&tag.claimant)
                    && (budget.allows(DERIVE) || height <= self.buried)
                    && self.is_claim(lot, operator, *txid)
                {
                    unaccused.remove(&operator);
                    claims.push(FalseClaim { operator, lot: LotId(tag.lot), txid: *txid, height });
                } else if let Claimant::Operator(operator) = tag.claimant
                    && self.state.outlasts_its_lot(operator, (LotId(tag.lot), *txid))
                    && unaccused.remove(&operator)
                {
                    claims.push(FalseClaim { operator, lot: LotId(tag.lot), txid: *txid, height });
                }
            }
        }
        claims
    }

    /// Whether `txid` is the operator's Claim on `lot`. Deriving the Claim is costly, so this first
    /// checks that `txid` spends the operator's stake output, which no stranger's transaction can.
    fn is_claim(&self, lot: &Lot, operator: OperatorId, txid: Txid) -> bool {
        let stake_output = self.state.stake_output_outpoint(lot, Claimant::Operator(operator)).ok();
        stake_output
            .and_then(|stake_output| self.spend_of(&stake_output))
            .is_some_and(|(_, by)| by.txid == txid)
            && self.state.claim_graph(lot, operator).is_ok_and(|it| it.claim().txid() == txid)
    }

    /// The operators that double-spent a UTXO under a funding lock. A spend by any batch's approved
    /// attempt doesn't count: a reorg can revive a Payout that had lost its race, after the
    /// operator reused the UTXO for another batch. Nor does a buried spend, which has been judged
    /// already and whose attempt is forgotten.
    fn double_spenders(&self) -> Vec<OperatorId> {
        let attempts: HashSet<_> = self.state.attempts.iter().map(|((_, txid), _)| txid).collect();
        let is_innocent =
            |by: Mined| self.state.is_buried(by.height) || attempts.contains(&by.txid);
        let broken = self.state.funding_locks.iter().filter(|((_, coin), funding_lock)| {
            self.spend_of(&funding_lock.baton).is_none()
                && self.spend_of(coin).is_some_and(|(_, by)| !is_innocent(by))
        });
        let operators: BTreeSet<_> = broken.map(|((operator, _), _)| *operator).collect();
        operators.into_iter().collect()
    }
}
