//! What operators take turns to pay for: the fees of migrations, and the announcements of new
//! rosters.

use bitcoin::{OutPoint, TxOut};
use params::{KeelHeight, fee_at};
use quay_state::{
    State,
    bridge::{AddressId, BridgeAction, Deposit, DepositStatus, Member},
};
use tx_graph::{Coin, DepositTerms, Payment, Refund, RosterAnnouncement, output::DepositOutput};

use super::{
    Observation,
    fees::{LEISURELY, rate_of},
    funds::fee_reserve_spend_max,
    turn::{DecisionTurn, Outcome, report},
};

/// How long each operator's turn lasts: enough to open an address, set coins aside and get a
/// payment mined.
const TURN_BLOCKS: u32 = 4;
/// The most migration fees in one payment. They are few, since one that no migration uses is minted
/// as a small deposit.
const MIGRATION_FEES_MAX: usize = 4;
/// The size that a migration fee pays for: the largest migration by key path, or about 30 lots by
/// rescue, with room for its fee to be raised.
const MIGRATION_FEE_VBYTES: u64 = 16_000;
/// An upper bound on the size of a Refund.
const REFUND_VBYTES: u64 = 200;

/// The roster announcements that Keelchain lacks.
#[derive(Debug, Default)]
pub(super) struct Unposted {
    /// Oldest first.
    pub(super) announcements: Vec<RosterAnnouncement>,
    /// Since when the present roster's has been among them.
    lacking_since: Option<KeelHeight>,
}

impl Unposted {
    /// The present roster's announcement, once a whole turn has passed without it. Wallets may have
    /// no address until it is buried, so every operator then posts it, whoever's turn it is.
    fn overdue(&mut self, state: &State) -> Option<RosterAnnouncement> {
        let present = || RosterAnnouncement::of(state.latest_context());
        let lacking = self.announcements.last().copied().filter(|it| *it == present());
        self.lacking_since = lacking.map(|_| self.lacking_since.unwrap_or(state.tip()));
        lacking.filter(|_| self.lacking_since.is_some_and(|it| state.tip() >= it + TURN_BLOCKS))
    }
}

/// The outputs that this operator should pay for now. `under_way` are its payments that aren't
/// buried. The newest announcement goes first, since only that one can give wallets an address.
pub(super) fn due<'a>(
    turn: &mut DecisionTurn,
    under_way: impl Iterator<Item = &'a Payment> + Clone,
    unposted: &mut Unposted,
) -> Vec<TxOut> {
    let overdue = unposted.overdue(turn.observation.state);
    let (announcements, migration_fees) = match is_my_turn(turn) {
        true => (unposted.announcements.as_slice(), migration_fees(turn)),
        false => (overdue.as_slice(), Vec::new()),
    };
    let is_paying = |output: &TxOut| {
        let mut paid = under_way.clone().flat_map(|payment| &payment.outputs);
        paid.any(|paid| paid.script_pubkey == output.script_pubkey)
    };
    let founders = turn.observation.state.founding_context();
    let mut postings = announcements.iter().rev().map(|it| it.outputs(founders));
    let posting = postings.find(|[_, roster_announcement]| !is_paying(roster_announcement));
    let migration_fees = migration_fees.into_iter().filter(|it| !is_paying(it));
    migration_fees.chain(posting.into_iter().flatten()).collect()
}

/// The deposits to this operator's account, which are its migration fees.
#[derive(Debug, Default)]
pub(super) struct OwnDeposits {
    outpoints: Vec<OutPoint>,
    /// Quay's Keelchain height in the state in which they were found.
    found_at: Option<KeelHeight>,
}

impl OwnDeposits {
    /// Takes back those that have timed out.
    ///
    /// Finding them takes a pass over every deposit. One that comes after a search is refundable only
    /// `refund_blocks` later, so searches are half of that apart.
    pub(super) fn refund(&mut self, turn: &mut DecisionTurn) {
        let (Observation { state, view, .. }, tip) = (*turn.observation, turn.observation.tip());
        let Some(me) = state.operators.get(&turn.keys.id) else { return };
        let (refund_blocks, now) = (state.params().refund_blocks, state.tip());
        if self.found_at.is_none_or(|at| !(at..at + refund_blocks / 2).contains(&now)) {
            let own = state.deposits.iter().filter(|(_, it)| it.account() == me.account);
            self.outpoints = own.map(|(outpoint, _)| *outpoint).collect();
            self.found_at = Some(now);
        }
        let refund_key = turn.keys.keypair.x_only_public_key().0;
        for outpoint in &self.outpoints {
            let Some(deposit) = state.deposits.get(outpoint) else { continue };
            let depth = deposit.mined.map_or(0, |mined| mined.depth_at(tip));
            if let Some(waited_blocks) = depth.checked_sub(refund_blocks.into())
                && deposit.status == DepositStatus::Waiting
                && deposit.terms.refund_key == refund_key
                && view.spender(outpoint).is_none()
            {
                report("refund", send_refund(turn, (*outpoint, deposit), waited_blocks), turn);
            }
        }
    }
}

fn send_refund(
    turn: &mut DecisionTurn,
    (outpoint, deposit): (OutPoint, &Deposit),
    waited_blocks: u32,
) -> Outcome {
    let context = turn.observation.state.context(deposit.roster)?;
    let most = fee_reserve_spend_max(context.params()).min(deposit.value / 2);
    let fee_rate = LEISURELY.bid(turn.leisurely_rate(), waited_blocks);
    let refund = Refund {
        deposit: Coin { outpoint, value: deposit.value },
        terms: deposit.terms,
        destination: turn.context().wallet(turn.keys.id)?.script_pubkey().into(),
        fee_rate: fee_rate.min(rate_of(most, REFUND_VBYTES)),
    };
    turn.send(refund.draft(context)?)
}

/// Whether it is this operator's turn to pay. An exiting operator takes turns too, since its bond
/// waits for the migrations.
fn is_my_turn(turn: &DecisionTurn) -> bool {
    let state: &State = turn.observation.state;
    let is_present = |id: &_| !state.is_unavailable(Member::Operator(*id));
    let payers: Vec<_> = state.serving_operators().filter(is_present).collect();
    let nth = ((state.tip().0 / TURN_BLOCKS) as usize).checked_rem(payers.len());
    nth.is_some_and(|nth| payers[nth] == turn.keys.id)
}

/// The deposits that would pay for the migrations that are due. The operator first registers its
/// deposit address with Quay, so that a crash can't leave a migration fee that Quay never sees.
fn migration_fees(turn: &mut DecisionTurn) -> Vec<TxOut> {
    let (state, refund_key) = (turn.observation.state, turn.keys.keypair.x_only_public_key().0);
    // An operator with few coins doesn't pay to consolidate small lots, which are the only ones
    // that it can earn enough credit to claim.
    let gathering = !turn.is_short_of_coins();
    let (roster, count) = (
        state.roster_id(),
        state.migrations_due(gathering).saturating_sub(state.migration_fees.len()),
    );
    let (Some(me), Ok(context), 1..) =
        (state.operators.get(&turn.keys.id), state.context(roster), count)
    else {
        return Vec::new();
    };
    let terms = DepositTerms::new(me.account.0, refund_key);
    if state.operator_account(turn.keys.id).fee_address != Some(AddressId::of(roster, &terms)) {
        let opening = BridgeAction::OpenAddress { roster, refund_key, fast: false };
        if !turn.observation.pending.contains(&opening) {
            turn.request(opening);
        }
        return Vec::new();
    }
    let migration_fee =
        fee_at(state.keelchain().fee_rate, MIGRATION_FEE_VBYTES).max(state.settings().deposit_min);
    vec![DepositOutput::new(context, &terms).holding(migration_fee); count.min(MIGRATION_FEES_MAX)]
}
