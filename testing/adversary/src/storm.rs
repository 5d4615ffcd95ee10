//! `false_claims`: claiming lots with no receipts, and taking any claim that lives long enough.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{FeeRate, OutPoint, Transaction, Txid};
use operator::{Keys, StakeOutputStatus, Wallet};
use params::{CLAIM_VBYTES, KeelHeight};
use quay_state::State;
use quay_state::bridge::{Lot, LotId, View};
use testkit::forge_seal;
use tx_graph::output::anchor;
use tx_graph::{ClaimSignatures, Claimant, Draft, Input};

use crate::{Bribed, Gang, Raid, Timelock};

/// The gang keeps this many blocks' worth of Claims under way: one for those whose branches are
/// being mined, and one to fill the next block.
const BLOCKS_UNDER_WAY: u64 = 2;
/// Keelchain relays only 64 related branches at a time, so one tree yields no more than this.
const UNDER_WAY_MAX: usize = 512;

/// How long a Take waits for accomplices to seal it.
const GIVE_UP_BLOCKS: u32 = 8;

/// One operator's false claims. Call [`Storm::observe`] and then [`Storm::volley`] for each block.
pub struct Storm {
    keys: Keys,
    /// How many more lots it may pick, if there is a limit.
    left: Option<u32>,
    picked: BTreeSet<LotId>,
    targets: BTreeMap<LotId, Target>,
    tip: KeelHeight,
}

struct Target {
    raid: Raid,
    signatures: ClaimSignatures,
    stage: StormStage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum StormStage {
    Picked,
    Sent,
    /// Its stake output was spent before it was picked: perhaps by this Claim, before a restart.
    Spent,
    Open {
        mined: KeelHeight,
        is_released: bool,
    },
    /// Its Take connector is spent, though a reorg may yet undo that.
    Ended,
}

/// What to do in one block.
#[derive(Default)]
pub struct Volley {
    /// Branches, Claims and Takes, in the order to send them.
    pub transactions: Vec<Bribed>,
    /// How many of the Claims are new.
    pub new_claims: usize,
    /// Releases that spend no receipts and lack only the seal. Send them after their Claims.
    pub releases: Vec<Draft>,
    /// Takes that lack only the seal.
    pub takes: Vec<Draft>,
}

/// A Challenge or a Veto that could be sent against one of the storm's claims.
pub struct Killer {
    /// The Take connector that it spends.
    pub take_connector: OutPoint,
    /// Its id.
    pub txid: Txid,
    /// Its size.
    pub vbytes: u64,
    /// Its anchor.
    pub anchor: Input,
    /// Whether it has missed a block that it could have been in.
    pub is_late: bool,
}

impl Storm {
    /// A storm of `claims` claims, or of as many as there are lots.
    pub fn new(keys: Keys, claims: Option<u32>) -> Self {
        let (picked, targets) = Default::default();
        Self { keys, left: claims, picked, targets, tip: KeelHeight::default() }
    }

    /// Learns what has become of its claims.
    pub fn observe(&mut self, state: &State, view: &View) {
        self.tip = view.tip().map(|tip| tip.height).unwrap_or_default();
        let burial_blocks = u32::from(state.params().burial_blocks);
        self.targets.retain(|_, Target { raid: Raid { graph, .. }, stage, .. }| {
            let claim = view.spender(&graph.claim().unsigned().input[0].previous_output);
            let end = view.spender(&graph.take_connector().outpoint);
            let is_released = view.spender(&graph.release_connector().outpoint).is_some();
            *stage = match (claim, *stage) {
                _ if end.is_some() => StormStage::Ended,
                (Some(claim), _) => StormStage::Open { mined: claim.height, is_released },
                (None, StormStage::Spent) => return false,
                (None, StormStage::Open { mined, .. }) if mined < view.first() => return false,
                (None, StormStage::Picked) => StormStage::Picked,
                (None, _) => StormStage::Sent,
            };
            end.is_none_or(|end| end.height.depth_at(self.tip) < burial_blocks)
        });
    }

    /// `wallet` must be level with the view that was last observed.
    pub fn volley(
        &mut self,
        state: &State,
        wallet: &Wallet,
        gang: &Gang,
    ) -> Result<Volley, tx_graph::Error> {
        self.pick(state, wallet, gang)?;
        let (keys, rate) = (self.keys, gang.bribe_rate());
        let send = |draft: Draft| {
            let fee = draft.fee();
            Ok::<_, tx_graph::Error>(Bribed::up_to(rate, sign(&keys, draft)?, fee))
        };
        let (mut volley, mut branches) = (Volley::default(), BTreeSet::new());
        for target in self.targets.values_mut() {
            match target.stage {
                StormStage::Picked | StormStage::Sent => {
                    match stake_output_status(state, wallet, &target.raid.lot, &keys)? {
                        StakeOutputStatus::Behind(path) => {
                            for branch in path.into_iter().filter(|it| branches.insert(it.txid())) {
                                volley.transactions.push(send(branch)?);
                            }
                        }
                        StakeOutputStatus::Ready => {
                            volley.new_claims += usize::from(target.stage == StormStage::Picked);
                            target.stage = StormStage::Sent;
                            volley.transactions.push(send(target.raid.graph.claim().clone())?);
                            volley.releases.push(target.raid.bare_release(state)?);
                        }
                        StakeOutputStatus::Gone => target.stage = StormStage::Spent,
                    }
                }
                StormStage::Open { mined, .. }
                    if mined.depth_at(self.tip) >= state.params().take_blocks.into() =>
                {
                    let take = target.take(state)?;
                    let overdue_blocks =
                        mined.depth_at(self.tip) - u32::from(state.params().take_blocks);
                    if let Some(draft) = target.without_seal(state, &keys, &take, overdue_blocks)? {
                        volley.transactions.push(send(draft)?);
                    }
                    volley.takes.push(take.sign(&keys.keypair)?);
                }
                StormStage::Open { is_released: false, .. } => {
                    volley.releases.push(target.raid.bare_release(state)?);
                }
                StormStage::Open { .. } | StormStage::Spent | StormStage::Ended => {}
            }
        }
        Ok(volley)
    }

    /// The ids of the Challenges to its claims that are not settled.
    pub fn challenges(&self) -> BTreeSet<Txid> {
        self.targets.values().map(|it| it.raid.graph.challenge_draft().txid()).collect()
    }

    /// What could kill its claims in the next block.
    pub fn killers(&self, state: &State) -> Vec<Killer> {
        let mut killers = Vec::new();
        for Target { raid: Raid { graph, .. }, signatures, stage } in self.targets.values() {
            let StormStage::Open { mined, is_released } = *stage else { continue };
            let veto = graph.veto(signatures).ok();
            let challenge = (!is_released).then(|| graph.challenge_draft());
            let waits = [(veto.as_ref(), 1), (challenge, state.params().release_blocks)];
            killers.extend(waits.into_iter().filter_map(|(draft, wait_blocks)| {
                let missed_blocks = mined.depth_at(self.tip).checked_sub(wait_blocks.into())?;
                Some(Killer {
                    take_connector: graph.take_connector().outpoint,
                    txid: draft?.txid(),
                    vbytes: draft?.vbytes(),
                    anchor: anchor::spend(draft?.unsigned())?,
                    is_late: missed_blocks > 0,
                })
            }));
        }
        killers
    }

    /// Lots in a row share their branches. Each member starts at another, so that the first
    /// claims to mature are on different lots.
    fn pick(&mut self, state: &State, wallet: &Wallet, gang: &Gang) -> Result<(), tx_graph::Error> {
        let members = gang.members.len().max(1);
        let share = (BLOCKS_UNDER_WAY * state.params().block_vbytes / CLAIM_VBYTES) as usize;
        let is_under_way = |it: &&Target| matches!(it.stage, StormStage::Picked | StormStage::Sent);
        let under_way = self.targets.values().filter(is_under_way).count();
        let mut room = share.div_ceil(members).min(UNDER_WAY_MAX).saturating_sub(under_way);
        let first = state.lots.len() * gang.place() / members;
        for (id, lot) in state.lots.iter().skip(first).chain(state.lots.iter().take(first)) {
            if room == 0 || self.left == Some(0) {
                break;
            }
            let is_own = lot.answered.contains(&Claimant::Operator(self.keys.id));
            let signatures = state.graphs.get(id).and_then(|it| it.claims.get(&self.keys.id));
            let Some(&signatures) = signatures else { continue };
            if is_own || lot.plan().is_some() || !self.picked.insert(*id) {
                continue;
            }
            let mut stage = StormStage::Spent;
            if !matches!(
                stake_output_status(state, wallet, lot, &self.keys)?,
                StakeOutputStatus::Gone
            ) {
                (stage, room, self.left) =
                    (StormStage::Picked, room - 1, self.left.map(|it| it - 1));
            }
            let raid = Raid::new(state, lot, self.keys.id)?;
            self.targets.insert(*id, Target { raid, signatures, stage });
        }
        Ok(())
    }
}

impl Target {
    /// It pays twice the stake, out of the lot, so it replaces a Challenge that is still waiting.
    fn take(&self, state: &State) -> Result<Draft, tx_graph::Error> {
        let Raid { lot, graph } = &self.raid;
        let own = state.latest_context().wallet(graph.operator())?.script_pubkey();
        let vbytes = graph.take(&self.signatures, own, FeeRate::ZERO)?.vbytes();
        let fee = (graph.take_connector().value * 2).min(lot.output.value);
        graph.take(&self.signatures, own, FeeRate::from_sat_per_kwu(fee.to_sat() * 250 / vbytes))
    }

    /// What it tries while its Take lacks a seal: one of its own making, then the Take connector's
    /// path for the stake at both sequences. When all that has failed, it takes the stake.
    fn without_seal(
        &self,
        state: &State,
        keys: &Keys,
        take: &Draft,
        overdue_blocks: u32,
    ) -> Result<Option<Draft>, tx_graph::Error> {
        let Self { raid, signatures, .. } = self;
        let own = state.latest_context().wallet(keys.id)?.script_pubkey();
        let rate = FeeRate::from_sat_per_kwu(take.fee().to_sat() * 250 / take.vbytes());
        let by_stake_path = |lock| raid.take_by_stake_path(state, signatures, lock, own, rate);
        let draft = match overdue_blocks {
            0 => {
                let context = state.context(raid.lot.signers.roster)?;
                forge_seal(context, take.clone(), &[], &keys.keypair)
            }
            1 => by_stake_path(Timelock::OfTake),
            2 => by_stake_path(Timelock::OfStake),
            3..GIVE_UP_BLOCKS => return Ok(None),
            _ => Draft::emptying(vec![raid.graph.stake()], own, state.params().normal_fee_rate),
        };
        draft.map(Some)
    }
}

fn stake_output_status(
    state: &State,
    wallet: &Wallet,
    lot: &Lot,
    keys: &Keys,
) -> Result<StakeOutputStatus, tx_graph::Error> {
    wallet.stake_output_status(
        state.latest_context(),
        state.stake_output_of(lot, Claimant::Operator(keys.id))?,
    )
}

fn sign(keys: &Keys, draft: Draft) -> Result<Transaction, tx_graph::Error> {
    draft.sign(&keys.keypair)?.finish()
}
