//! What dishonest members do. Each runs the honest code, and drops some of its duties or adds more.

mod claims;
mod payouts;
mod receipts;
mod sequencers;
mod stocks;

use bitcoin::Transaction;
use cosigner::{Answer, Call, checks};
use graph::{Draft, OperatorId};
use ledger::bridge::{Approval, BridgeAction, Member};
use operator::Duty;
pub(crate) use sequencers::{falsify, fish_for_nonces, slander};

use crate::{roles::Requests, stage::Stage};

/// One way to cheat.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cheat {
    /// Takes batches, and pays none.
    NeverPay,
    /// Has a Payout sealed, and sends it with a bribe: over the honest one, or much later.
    PayLate,
    /// Offers to pay a batch that is paid already, with the baton that its Payout made.
    PayAgain,
    /// Parks a Payout at the lowest fee, under the largest child.
    Pin,
    /// Replaces the honest Payout just before each block, and then double-spends its own.
    Cycle,
    /// Now and then claims a lot with no Release, and takes it if nobody challenges.
    FalseClaims,
    /// The same, for lots whose Sweep isn't mined yet.
    PreAgedClaims,
    /// The same, for every lot at once.
    ClaimStorm,
    /// Tries to cash, merge, spend and claim again with receipts that back a Release.
    ReuseReceipts,
    /// Asks for a lot that is worth more than its receipts.
    Overclaim,
    /// Registers seeds that don't exist, so that a burst of deposits makes lots for it alone.
    ImagineSeeds,
    /// Never restocks, so that a Quay which waited for every operator's seeds would wait for ever.
    StockNoSeeds,
    /// Pays the miner to hold each Void back until it takes the most from its baton.
    DrainBatons,
    /// Answers with shares and signatures that don't verify.
    BadShares,
    /// Answers heartbeats and gives nonces, but signs nothing.
    WithholdShares,
    /// Proposes facts that aren't so, and votes against honest leaders.
    FalseFacts,
    /// Leaves every request out of its blocks.
    Censor,
    /// Coordinates nothing, and sends nothing of Quay's.
    Lazy,
    /// Asks for a Sweep's signatures without storing its graphs.
    NoGraph,
    /// Stores graphs whose Challenges can't be mined, and asks for the Sweep's signatures.
    FalseGraph,
    /// Asks signers for a second share under the same nonces, which would give their keys away.
    FishForNonces,
    /// Says that a signed Sweep is sent, and sends it only after Quay has planned again.
    WithholdSweep,
    /// Accuses members at random, and reports absurd fee rates.
    Slander,
    /// Seals no operator's Payout, so that withdrawals time out. It takes a quorum to have effect,
    /// which is outside the trust assumptions, so no seed draws it.
    StarvePayouts,
}

impl Cheat {
    pub(crate) const OF_OPERATORS: &[Self] = &[
        Self::NeverPay,
        Self::PayLate,
        Self::Pin,
        Self::Cycle,
        Self::FalseClaims,
        Self::PreAgedClaims,
        Self::ClaimStorm,
        Self::ReuseReceipts,
        Self::Overclaim,
        Self::PayAgain,
        Self::BadShares,
        Self::WithholdShares,
    ];
    pub(crate) const OF_SEQUENCERS: &[Self] = &[
        Self::BadShares,
        Self::WithholdShares,
        Self::FalseFacts,
        Self::Censor,
        Self::Lazy,
        Self::NoGraph,
        Self::FalseGraph,
        Self::FishForNonces,
        Self::WithholdSweep,
        Self::WithholdSweep,
        Self::Slander,
    ];
}

/// A dishonest operator's plans. They outlast its crashes.
pub(crate) struct Schemer {
    id: OperatorId,
    payouts: payouts::Payouts,
    claims: claims::Claims,
    receipts: receipts::Receipts,
    voids: stocks::HeldVoids,
}

impl Schemer {
    pub(crate) fn new(id: OperatorId) -> Self {
        let (payouts, claims, receipts, voids) = Default::default();
        Self { id, payouts, claims, receipts, voids }
    }

    pub(crate) fn step(
        &mut self,
        stage: &mut Stage,
        duties: &mut Vec<Duty>,
        requests: &mut Requests,
    ) {
        let node = stage.node(Member::Operator(self.id));
        let (reuses_receipts, overclaims) =
            (node.does(Cheat::ReuseReceipts), node.does(Cheat::Overclaim));
        let imagines_seeds = node.does(Cheat::ImagineSeeds);
        if node.does(Cheat::StockNoSeeds) {
            duties.retain(|duty| !matches!(duty, Duty::Request(BridgeAction::AddSeeds(_))));
        }
        let ways = [Cheat::Cycle, Cheat::Pin, Cheat::PayLate, Cheat::PayAgain, Cheat::NeverPay];
        if let Some(cheat) = ways.into_iter().find(|it| node.does(*it)) {
            duties.retain(|duty| !is_paying(duty));
            if cheat != Cheat::NeverPay {
                self.payouts.prepare(stage, (self.id, cheat), requests);
            }
        }
        if imagines_seeds {
            stocks::imagine_seeds(stage, self.id, requests);
        }
        if overclaims {
            self.receipts.overclaim(stage, self.id, requests);
        }
        if reuses_receipts {
            self.receipts.reuse(stage, self.id, requests);
        }
    }

    pub(crate) fn before_block(&mut self, stage: &mut Stage) {
        self.payouts.strike(stage, self.id);
        self.claims.press(stage, self.id);
        if stage.node(Member::Operator(self.id)).does(Cheat::DrainBatons) {
            self.voids.hold(stage);
        }
    }
}

fn is_paying(duty: &Duty) -> bool {
    matches!(
        duty,
        Duty::Request(BridgeAction::Pay { .. } | BridgeAction::Pass { .. })
            | Duty::SendSealed { approval: Approval::Attempt { .. }, .. }
    )
}

/// Adds an operator's signature, if that is all that the draft lacks.
fn signed(stage: &Stage, id: OperatorId, draft: Draft) -> Option<Transaction> {
    draft.sign(&stage.keypair(Member::Operator(id))).and_then(Draft::finish).ok()
}

/// What `member` makes of the answer that its honest signer gave.
pub(crate) fn spoil(
    stage: &mut Stage,
    (member, call): (Member, &Call),
    mut answer: Answer,
) -> Option<Answer> {
    if let Call::Seal(approval) = call
        && stage.node(member).does(Cheat::StarvePayouts)
        && !checks::funding(&stage.state_of(member), *approval).is_empty()
    {
        return None;
    }
    if matches!(answer, Answer::Heartbeat | Answer::Nonces(_)) {
        return Some(answer);
    }
    if stage.node(member).does(Cheat::WithholdShares) {
        stage.coverage.reach("cheat: withholds a share");
        return None;
    }
    if stage.node(member).does(Cheat::BadShares) {
        stage.coverage.reach("cheat: gives a bad share");
        let junk = signing::Signature::from_slice(&[7; 64]).expect("it has 64 bytes");
        match &mut answer {
            Answer::Shares(shares) => shares.bytes = vec![7; shares.bytes.len()].into(),
            Answer::Rescue(signatures) => signatures.fill(junk),
            Answer::Seal(shares) => shares.iter_mut().for_each(|it| it.signatures.fill(junk)),
            Answer::Heartbeat | Answer::Nonces(_) => {}
        }
    }
    Some(answer)
}
