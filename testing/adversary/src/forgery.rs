//! Forgeries: false facts about Keelchain in a Quay block, and bad answers in a signing round.

use bitcoin::hashes::Hash;
use bitcoin::{Amount, OutPoint, Txid};
use cosigner::Answer;
use quay_state::bridge::{Arrival, Facts, FalseClaim, Mined, Spend};
use quay_state::{OutputKey, State};
use signing::Signature;

const INVENTED_DEPOSIT: Amount = Amount::from_int_btc(400);

/// One way to falsify a block's facts about Keelchain.
#[derive(Debug, Clone, Copy)]
pub enum FalseFact {
    /// Every planned Sweep is buried.
    SweepsBuried,
    /// Every approved Payout and Void is buried.
    PayoutsBuried,
    /// The tip is buried.
    TipBuried,
    /// Each spend was by another transaction.
    OtherSpenders,
    /// Each deposit is twice its size.
    DepositsDoubled,
    /// Every operator double-spent.
    AllDoubleSpent,
    /// Every operator claimed falsely.
    AllClaimedFalsely,
}

impl FalseFact {
    /// The simulation's seeds draw from these by position, so their number and order are fixed.
    pub const ALL: [Self; 7] = [
        Self::SweepsBuried,
        Self::PayoutsBuried,
        Self::TipBuried,
        Self::OtherSpenders,
        Self::DepositsDoubled,
        Self::AllDoubleSpent,
        Self::AllClaimedFalsely,
    ];

    /// Writes it into `facts`, which stay true if there is nothing to lie about.
    pub fn tell(self, state: &State, facts: &mut Facts) {
        let (height, txid) = (facts.buried.height, Txid::all_zeros());
        let buried =
            |txid, outpoints| Spend { by: Mined { txid, height }, outpoints, refunds: Vec::new() };
        match self {
            Self::SweepsBuried => facts.spends.extend(state.plans.iter().map(|(_, plan)| {
                buried(plan.txid, plan.sweep.deposits.iter().map(|it| it.coin.outpoint).collect())
            })),
            Self::PayoutsBuried => facts.spends.extend(
                (state.attempts.iter())
                    .map(|(id, it)| buried(id.1, vec![it.payer.baton().outpoint])),
            ),
            Self::TipBuried => facts.buried = facts.tip,
            Self::OtherSpenders => facts.spends.iter_mut().for_each(|spend| spend.by.txid = txid),
            Self::DepositsDoubled => facts.arrivals.iter_mut().for_each(|it| it.value *= 2),
            Self::AllDoubleSpent => facts.double_spenders.extend(state.sitting_operators()),
            Self::AllClaimedFalsely => facts.false_claims.extend(
                (state.sitting_operators().zip(state.lots.iter()))
                    .map(|(operator, (&lot, _))| FalseClaim { operator, lot, txid, height }),
            ),
        }
    }
}

/// `false_mint`: the true `news`, if there are any, with a deposit that nobody made, and the
/// newest Sweep said to be buried already.
pub fn false_mint(state: &State, news: Option<Facts>) -> Facts {
    let known = state.keelchain();
    let mut facts = news.unwrap_or(Facts {
        tip: known.tip,
        buried: known.buried,
        vanished: Vec::new(),
        arrivals: Vec::new(),
        unspent: Vec::new(),
        spends: Vec::new(),
        false_claims: Vec::new(),
        double_spenders: Vec::new(),
        stake_donations: Vec::new(),
        late_donations: Vec::new(),
        unapproved_commitments: Vec::new(),
        is_partial: false,
        reached: None,
        time_s: u32::MAX,
    });
    let height = facts.buried.height;
    let open = state.address_keys.iter().next().map(|(key, _)| *key);
    facts.arrivals.push(Arrival {
        outpoint: OutPoint::new(Txid::hash(facts.tip.hash.as_byte_array()), 0),
        value: INVENTED_DEPOSIT,
        key: open.unwrap_or(OutputKey([1; 32])),
        height,
    });
    let newest = state.plans.iter().last().map(|(_, plan)| state.sweep_draft(plan));
    if let Some(Ok(sweep)) = newest {
        let outpoints = sweep.unsigned().input.iter().map(|it| it.previous_output).collect();
        facts.spends.push(Spend {
            by: Mined { txid: sweep.txid(), height },
            outpoints,
            refunds: Vec::new(),
        });
    }
    facts
}

/// `bad_signatures`: how a signer's answer is made wrong. Either way it stays well formed.
#[derive(Debug, Clone, Copy)]
pub enum Flaw {
    /// One bit of the last signature or share for a plan, so that only checking them all finds it.
    LastBit,
    /// Every signature and share, those of seals too.
    Junk,
}

impl Flaw {
    /// Returns whether `answer` had anything to spoil.
    pub fn spoil(self, answer: &mut Answer) -> bool {
        let spoilt = |bytes: &[u8]| match (self, bytes) {
            (Self::LastBit, [rest @ .., last]) => [rest, &[last ^ 1]].concat(),
            _ => vec![7; bytes.len()],
        };
        let spoil = |it: &mut Signature| {
            *it = Signature::from_slice(&spoilt(it.as_ref())).expect("it keeps its length");
        };
        match (self, answer) {
            (_, Answer::Shares(shares)) => shares.bytes = spoilt(&shares.bytes).into(),
            (Self::LastBit, Answer::Rescue(all)) => return all.last_mut().map(spoil).is_some(),
            (Self::Junk, Answer::Rescue(all)) => all.iter_mut().for_each(spoil),
            (Self::Junk, Answer::Seal(shares)) => {
                shares.iter_mut().flat_map(|it| &mut it.signatures).for_each(spoil);
            }
            (Self::LastBit, Answer::Seal(_))
            | (_, Answer::Heartbeat | Answer::Stopping | Answer::Nonces(_)) => {
                return false;
            }
        }
        true
    }
}
