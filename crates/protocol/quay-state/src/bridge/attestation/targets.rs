//! When Quay asks for an attestation, and taking one.
//!
//! A target waits until it is attested, however slow the attester is, and whatever happens meanwhile
//! goes into the next. So cheats can't make targets faster than an honest operator signs them.

use bitcoin::secp256k1::schnorr::Signature;
use tx_graph::OperatorId;

use super::rows::{PendingTarget, Urgency};
use crate::bridge::{Attestation, AttestationTarget, Attesting, BridgeRefusal, LotStatus, Step};
use crate::{Digest, QuayHeight, State};

/// A block is a target at least once in this many bytes of blocks, so that a sequencer's log of
/// 256 MiB reaches back to the attested block.
pub(super) const STRIDE_BYTES: u64 = 64 << 20;
/// About the size of a header and its certificate. These are counted from the height, so that an
/// empty block writes no row.
const EMPTY_BLOCK_BYTES: u64 = 1024;

impl State {
    /// The height of the newest attested block. The genesis needs no attestation.
    pub fn attested_height(&self) -> QuayHeight {
        self.attestation.get(&()).map_or(QuayHeight::GENESIS, |row| row.target.height)
    }

    /// The height of the block that waits for an attestation.
    pub fn target_height(&self) -> Option<QuayHeight> {
        self.pending_target().map(|target| target.height)
    }

    /// Whether this is the state after the block that waits for an attestation.
    pub fn is_attestation_target(&self) -> bool {
        self.pending_target().is_some_and(|target| target.hashes.is_none())
    }

    /// The block that waits for an attestation. `own_digest` is of the block that made this state.
    pub fn attestation_target(&self, own_digest: Digest) -> Option<AttestationTarget> {
        let PendingTarget { height, hashes, roster, buried, .. } = self.pending_target()?;
        let (digest, bridge_log) = hashes.unwrap_or((own_digest, self.bridge_log()));
        Some(AttestationTarget { height, digest, bridge_log, roster, buried })
    }

    fn pending_target(&self) -> Option<PendingTarget> {
        self.attesting.get(&())?.pending
    }

    /// Whether the present block has approved a transaction that an operator signs only on trusted state.
    fn approves_a_draw(&self) -> bool {
        let statuses = self.lots.written().map(|lot| &lot.status);
        let mut claims = statuses.chain(self.lapsed_claims.written());
        self.receipt_spends.written().next().is_some()
            || claims.any(|claim| matches!(claim, LotStatus::Released { seal: None, .. }))
            || self.unsweeps.written().any(|row| row.signatures.is_none())
            || self.plans.written().any(|plan| plan.migration.is_some())
    }
}

impl Step<'_> {
    /// Fills in the hashes of a target that is this block's parent, as the block begins.
    pub(crate) fn complete_target(&mut self) {
        if self.is_attestation_target() {
            let hashes = Some((self.slot.parent, self.bridge_log()));
            self.attesting.update(&(), |row| {
                row.pending = row.pending.map(|target| PendingTarget { hashes, ..target });
            });
        }
    }

    /// Takes an operator's signature on the target at `height`. Several operators answer at once, so
    /// a late answer is no fault, and changes nothing.
    pub(crate) fn attest(
        &mut self,
        operator: OperatorId,
        height: QuayHeight,
        signature: Signature,
    ) -> Result<(), BridgeRefusal> {
        let target = self.attestation_target(self.slot.parent);
        let Some(target) = target.filter(|target| target.height == height) else { return Ok(()) };
        let attestation = Attestation { target, operator, signature };
        attestation.verify(self.roster_version(target.roster)?)?;
        self.attestation.insert((), attestation);
        self.attesting.update(&(), |row| {
            row.attested_strides = row.pending.take().map_or(0, |target| target.strides);
        });
        Ok(())
    }

    /// Has this block attested, or else the first that can be a target.
    pub(crate) fn ask_for_attestation(&mut self) {
        if !self.params().veto_is_on() {
            self.attesting.upsert((), |row| row.urgency = Urgency::Now);
        }
    }

    /// Makes this block the target, as it ends, if one is due. The row is in the bridge log, so a
    /// block of transfers seldom writes it.
    pub(crate) fn set_target(&mut self, new_tip: bool, has_users_request: bool, body_bytes: u64) {
        if self.params().veto_is_on() {
            return;
        }
        let before = self.attesting.get(&()).cloned().unwrap_or_default();
        let mut row = Attesting { strides: self.count_strides(body_bytes), ..before.clone() };
        let is_first = row.pending.is_none() && !self.attestation.contains(&());
        let is_active = has_users_request || !self.events.is_empty() || self.attempts.has_writes();
        // A sequencer that has lost its disk offers no checkpoint until a later block is attested.
        let needs_checkpoint = self.restarts.has_writes() && self.attestation.contains(&());
        if row.pending.take_if(|target| target.roster != self.roster_id()).is_some()
            || row.strides > before.strides
            || self.approves_a_draw()
            || needs_checkpoint
        {
            row.urgency = Urgency::Now;
        } else if is_active || (is_first && new_tip) {
            row.urgency = row.urgency.max(Urgency::AtNextKeelchainBlock);
        }
        if new_tip && row.urgency == Urgency::AtNextKeelchainBlock {
            row.urgency = Urgency::Now;
        }
        if row.urgency == Urgency::Now && row.pending.is_none() {
            row.urgency = Urgency::Idle;
            row.pending = Some(PendingTarget {
                height: self.slot.height,
                hashes: None,
                roster: self.roster_id(),
                buried: self.keelchain().buried.height,
                strides: row.strides,
            });
        }
        if row != before {
            self.attesting.insert((), row);
        }
    }

    /// Counts this block's body, and returns the size of all blocks so far, in strides.
    fn count_strides(&mut self, body_bytes: u64) -> u64 {
        if body_bytes > 0 {
            self.body_bytes.upsert((), |total| *total = total.saturating_add(body_bytes));
        }
        let bodies = self.body_bytes.get(&()).copied().unwrap_or_default();
        bodies.saturating_add(self.slot.height.0.saturating_mul(EMPTY_BLOCK_BYTES)) / STRIDE_BYTES
    }
}
