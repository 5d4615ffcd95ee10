//! Claims on the vault's lots, from the block that mines each until some time after its end.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bitcoin::{Amount, OutPoint, Transaction, Txid};
use keel_client::Connected;
use params::{KeelHeight, Params};
use quay_state::State;
use quay_state::bridge::{LotId, LotStatus, Mined};
use serde::Serialize;
use tx_graph::{ClaimTag, Claimant, OperatorId, PromptTake};

const TAKE_CONNECTOR_VOUT: u32 = 0;
/// More than a storm's worth. Each is a real Claim, and so has cost its maker a stake.
const TRACKED_MAX: usize = 100_000;
const SHOWN_MAX: usize = 50;
/// How long a claim that has ended is still shown.
const REMEMBERED_BLOCKS: u32 = 144;

#[derive(Default)]
pub(super) struct Claims(BTreeMap<Txid, Claim>);

#[derive(Serialize)]
struct Claim {
    txid: Txid,
    lot: LotId,
    value: Amount,
    /// Nobody, if Quay itself claims the lot for users who weren't paid.
    operator: Option<OperatorId>,
    /// Whether Quay has agreed that the claimant is owed the lot.
    is_approved: bool,
    mined: KeelHeight,
    #[serde(skip)]
    lot_outpoint: OutPoint,
    #[serde(skip)]
    #[serde(rename = "ticket_spent")]
    release_connector_spent: Option<KeelHeight>,
    #[serde(skip)]
    end: Option<End>,
    /// When Quay was first seen not to have its lot, which a rival took or a migration spent.
    #[serde(skip)]
    outlived: Option<KeelHeight>,
}

#[derive(Clone, Copy)]
struct End {
    by: Mined,
    took_the_lot: bool,
}

/// Each height is that of the first block that can hold the next step, or the one that held the last.
#[derive(Serialize)]
#[serde(tag = "state", rename_all = "snake_case")]
enum ClaimStage {
    Unanswered { challenge_height: KeelHeight, take_height: KeelHeight },
    Released { take_height: KeelHeight },
    Killed { by: Txid, height: KeelHeight },
    Taken { by: Txid, height: KeelHeight },
    Lapsed,
}

#[derive(Serialize)]
struct Shown<'a> {
    #[serde(flatten)]
    claim: &'a Claim,
    #[serde(flatten)]
    stage: ClaimStage,
}

#[derive(Serialize)]
pub(super) struct Report<'a> {
    open: usize,
    /// The open ones that are nearest to their Take, and then those that ended last.
    shown: Vec<Shown<'a>>,
}

impl Claims {
    pub fn connect(&mut self, state: &State, block: &Connected) {
        let height = KeelHeight(block.id.height);
        for transaction in &block.transactions {
            self.note_spends(transaction, height);
            if self.0.len() < TRACKED_MAX
                && let Some(claim) = Claim::recognise(state, transaction, height)
            {
                self.0.insert(claim.txid, claim);
            }
        }
        self.0.retain(|_, claim| {
            if !state.lots.contains(&claim.lot) {
                claim.outlived.get_or_insert(height);
            }
            claim.closed().is_none_or(|closed| height.since(closed) < REMEMBERED_BLOCKS)
        });
    }

    /// A relay may hear of a Claim before it hears of Quay's approval, which ends with the lot.
    pub fn note_approvals(&mut self, state: &State) {
        self.0.values_mut().for_each(|claim| claim.is_approved |= claim.is_approved_in(state));
    }

    pub fn disconnect(&mut self, height: u32) {
        self.0.retain(|_, claim| {
            claim.release_connector_spent.take_if(|spent| spent.0 >= height);
            claim.end.take_if(|end| end.by.height.0 >= height);
            claim.mined.0 < height
        });
    }

    pub fn report(&self, params: &Params) -> Report<'_> {
        let mut claims = Vec::from_iter(self.0.values());
        claims.sort_by_key(|claim| (claim.closed().map(Reverse), claim.mined));
        let open = claims.partition_point(|claim| claim.closed().is_none());
        let shown = claims.into_iter().take(SHOWN_MAX);
        let shown = shown.map(|claim| Shown { claim, stage: claim.stage(params) }).collect();
        Report { open, shown }
    }

    fn note_spends(&mut self, transaction: &Transaction, height: KeelHeight) {
        let spent = || transaction.input.iter().map(|input| input.previous_output);
        if let Some(ClaimTag { lot, claimant: Claimant::Operator(operator) }) =
            PromptTake::tag_of(transaction)
            && let Some(claim) = self.0.values_mut().find(|claim| {
                (claim.lot, claim.operator) == (LotId(lot), Some(operator))
                    && spent().eq([claim.lot_outpoint])
            })
        {
            let by = Mined { txid: transaction.compute_txid(), height };
            claim.end = Some(End { by, took_the_lot: true });
        }
        for outpoint in spent() {
            let Some(claim) = self.0.get_mut(&outpoint.txid) else { continue };
            if outpoint.vout == TAKE_CONNECTOR_VOUT {
                let by = Mined { txid: transaction.compute_txid(), height };
                let took_the_lot = spent().any(|outpoint| outpoint == claim.lot_outpoint);
                // After a prompt Take, this spend only returns the stake.
                claim.end.get_or_insert(End { by, took_the_lot });
            } else {
                claim.release_connector_spent = Some(height);
            }
        }
    }
}

impl Claim {
    /// Anyone can write a tag, so this derives the Claim that it names and compares ids.
    fn recognise(state: &State, transaction: &Transaction, mined: KeelHeight) -> Option<Self> {
        let tag = ClaimTag::read(transaction)?;
        let (lot, txid) = (state.lots.get(&LotId(tag.lot))?, transaction.compute_txid());
        let (operator, genuine) = match (tag.claimant, &lot.status) {
            (Claimant::Operator(id), _) => {
                (Some(id), state.claim_graph(lot, id).ok()?.claim().txid())
            }
            (Claimant::Quay, LotStatus::Escaping { take_connector, .. }) => {
                (None, take_connector.txid)
            }
            (Claimant::Quay, _) => return None,
        };
        (txid == genuine).then_some(Self {
            txid,
            lot: LotId(tag.lot),
            value: lot.output.value,
            operator,
            is_approved: false,
            mined,
            lot_outpoint: lot.output.outpoint,
            release_connector_spent: None,
            end: None,
            outlived: None,
        })
    }

    fn closed(&self) -> Option<KeelHeight> {
        self.end.map(|end| end.by.height).or(self.outlived)
    }

    fn is_approved_in(&self, state: &State) -> bool {
        let claimant = self.operator.map_or(Claimant::Quay, Claimant::Operator);
        state.lots.get(&self.lot).is_some_and(|lot| lot.answered.contains(&claimant))
    }

    fn stage(&self, params: &Params) -> ClaimStage {
        let take_height = self.mined + params.take_blocks;
        match self.end {
            Some(End { by: Mined { txid: by, height }, took_the_lot }) => match took_the_lot {
                true => ClaimStage::Taken { by, height },
                false => ClaimStage::Killed { by, height },
            },
            None if self.outlived.is_some() => ClaimStage::Lapsed,
            None if self.operator.is_none() => {
                ClaimStage::Released { take_height: self.mined + params.escape_blocks }
            }
            None if self.release_connector_spent.is_some() => ClaimStage::Released { take_height },
            None => ClaimStage::Unanswered {
                challenge_height: self.mined + params.release_blocks,
                take_height,
            },
        }
    }
}
