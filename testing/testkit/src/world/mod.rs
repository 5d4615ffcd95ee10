//! Both ledgers in one thread: 4 operators, 4 sequencers and one user. Tests play the bridge in it by
//! hand, and after every Quay block it checks the ledger's invariants, and that the vault
//! on Keelchain covers all that Quay owes.
#![allow(
    clippy::unwrap_used,
    missing_docs,
    reason = "these are tests' steps, named for what they do"
)]

mod committing;
mod dealing;
mod electing;
mod lending;
mod listing;
mod moves;
mod seating;
mod taking;

use bitcoin::{Amount, OutPoint, Transaction, TxOut, consensus};
use keelchain::{Ledger, Reorg};
use quay_state::{
    AccountKey, Action, Body, Effects, Event, Execution, Genesis, GenesisBuilder, NetworkId, Nonce,
    Outcome, Refusal, Rejection, Rules, SequencerIndex, Slot, State,
    bridge::{
        BridgeAction, BridgeRefusal, LotStatus, SeatAction, Settings, View, WithdrawalStatus,
    },
    codec,
};
use tx_graph::{Coin, OperatorId};

pub use self::{
    electing::{NEW, seal_keypair},
    moves::RATE,
    seating::{Answer, MIGRATION_FEE},
};
use crate::{
    Cast,
    founding::{self, Endowment, START_MS},
};

pub const BOND: Amount = coins(10);
pub const OPENING_BALANCE: Amount = coins(160);
const LOTS: [Amount; 3] = [coins(10), coins(90), coins(100)];

pub const fn coins(count: u64) -> Amount {
    Amount::from_int_btc(count)
}

/// Who signs a request.
#[derive(Clone, Copy)]
pub enum By {
    User,
    Stranger,
    Operator(u16),
    Sequencer(u8),
}

impl By {
    pub fn key(self) -> AccountKey {
        AccountKey::from_seed(match self {
            Self::User => [200; 32],
            Self::Stranger => [201; 32],
            Self::Operator(id) => [100 + id as u8; 32],
            Self::Sequencer(index) => [index; 32],
        })
    }
}

/// How large a genesis is.
pub struct Size {
    pub lots: Vec<Amount>,
    pub lanes: usize,
    pub stake_outputs: u32,
}

/// A Quay block that was made, with all that an audit's record of it needs.
#[derive(Clone)]
pub struct Played {
    pub body: Body,
    pub proposer: SequencerIndex,
    pub outcomes: Vec<Outcome>,
    pub state: State,
    /// How many Keelchain blocks had been mined by then, orphans too.
    pub mined: usize,
}

#[derive(Clone)]
pub struct World {
    pub cast: Cast,
    pub keelchain: Ledger,
    pub view: View,
    pub state: State,
    pub proposer: SequencerIndex,
    pub time_ms: u64,
    /// Turned off where a test breaks the trust assumptions on purpose.
    pub must_be_solvent: bool,
    /// Turned off where a test times blocks of a huge state, or forges rows.
    pub checks_invariants: bool,
    /// Turned off where a test lets the sequencers' lists expire.
    pub renews_lists: bool,
    /// The choices in the terms of the address that the user opens and pays.
    pub fast: bool,
    pub fee_cap: tx_graph::FeeCap,
    pub genesis: Genesis,
    /// Every Quay block from when a test sets this.
    pub played: Option<Vec<Played>>,
    /// Likewise every event.
    pub events: Option<Vec<Event>>,
    /// What the newest Quay block took for its parent's digest.
    pub parent_digest: quay_state::Digest,
    blocks: u64,
}

impl Default for World {
    fn default() -> Self {
        Self::new()
    }
}

impl World {
    pub fn new() -> Self {
        Self::with(|_| {})
    }

    /// Thieves can seal any Take here, so nothing hides a flaw in the other defences.
    pub fn forging_take_seals() -> Self {
        Self::of(Cast::new(4, 4, 0).unwrap().forging_take_seals(), |_| {})
    }

    pub fn with(adjust: impl FnOnce(&mut Settings)) -> Self {
        Self::of(Cast::new(4, 4, 0).unwrap(), adjust)
    }

    pub fn of(cast: Cast, adjust: impl FnOnce(&mut Settings)) -> Self {
        Self::sized(cast, adjust, &Size { lots: LOTS.to_vec(), lanes: 3, stake_outputs: 16 })
    }

    /// The user holds all of the lots' value that isn't bonds.
    pub fn sized(cast: Cast, adjust: impl FnOnce(&mut Settings), size: &Size) -> Self {
        let cast = cast.without_sessions();
        let mut settings = Settings::new(cast.context.params().clone());
        settings.stake_stock_min = 8;
        // Tests read rows long after they ended.
        settings.finished_blocks = settings.history_blocks;
        adjust(&mut settings);
        let mut keelchain = Ledger::new(keelchain::Rules::default());
        let genesis = found(&cast, settings, size, &mut keelchain);
        let state = genesis.state().unwrap();
        let view = View::starting_at(state.first_needed_block());
        let proposer = SequencerIndex(0);
        let mut world = Self {
            cast,
            keelchain,
            view,
            state,
            proposer,
            time_ms: START_MS,
            must_be_solvent: true,
            checks_invariants: true,
            renews_lists: true,
            fast: false,
            fee_cap: Default::default(),
            genesis,
            played: None,
            events: None,
            parent_digest: quay_state::Digest([0; 32]),
            blocks: 0,
        };
        world.follow();
        world
    }

    /// Makes a Quay block of one request. A rejection at the door reads like a refusal.
    pub fn ask(&mut self, by: By, action: BridgeAction) -> Result<Option<u64>, BridgeRefusal> {
        let usual = self.state.rules().fee;
        let fee = match &action {
            BridgeAction::Withdraw { .. }
            | BridgeAction::WithdrawWithoutDeadline { .. }
            | BridgeAction::Seat(SeatAction::Join(_)) => usual,
            BridgeAction::Advance(offer) => offer.request_fee(usual),
            _ => Amount::ZERO,
        };
        match self.request(by, fee, action.into()) {
            Outcome::Accepted { number } => Ok(number),
            Outcome::Refused(Refusal::Bridge(refusal)) => Err(refusal),
            Outcome::Refused(other) => panic!("{other}"),
        }
    }

    /// Nothing here checks signatures, and hashing a large genesis for each is slow.
    fn network_id(&self) -> NetworkId {
        self.played.as_ref().map_or(NetworkId([0; 32]), |_| self.genesis.network().id)
    }

    /// An expiry that a node would take now.
    pub fn expiry(&self) -> quay_state::Expiry {
        quay_state::Expiry::after(self.time_ms, quay_state::USUAL_LIFETIME)
    }

    pub fn request(&mut self, by: By, fee: Amount, action: Action) -> Outcome {
        let request = by.key().sign(self.network_id(), Nonce(self.blocks), fee, action);
        let no_room = Refusal::from(BridgeRefusal::NoRoom);
        match self.state.admit(&request) {
            Err(Rejection::WouldBeRefused(refusal)) => Outcome::Refused(refusal),
            _ if self.state.screen(&request) == Err(Rejection::WouldBeRefused(no_room.clone())) => {
                Outcome::Refused(no_room)
            }
            _ => self.execute(Body { facts: None, requests: vec![request] }).outcomes.remove(0).1,
        }
    }

    /// Makes one Quay block of these requests, with no check at the door.
    pub fn land(&mut self, requests: Vec<quay_state::Request>) -> Vec<Outcome> {
        let outcomes = self.execute(Body { facts: None, requests }).outcomes;
        outcomes.into_iter().map(|(_, outcome)| outcome).collect()
    }

    /// The sequencer that holds `seat` now.
    pub fn holder(&self, seat: SequencerIndex) -> By {
        let key = self.state.rules().sequencers[usize::from(seat.0)];
        (seat.0..).map(By::Sequencer).find(|by| by.key().id() == key).unwrap()
    }

    pub fn send(&mut self, transaction: &Transaction) {
        self.keelchain.submit(transaction.clone()).unwrap();
    }

    /// Mines blocks, and has Quay learn of each.
    pub fn mine(&mut self, blocks: u16) {
        for _ in 0..blocks {
            self.keelchain.mine(self.time_ms);
            self.follow();
            self.learn();
        }
    }

    pub fn reorg(&mut self, reorg: Reorg) {
        self.keelchain.reorg(reorg, self.time_ms).unwrap();
        self.follow();
        self.learn();
    }

    /// Has Quay catch up with the view.
    pub fn learn(&mut self) {
        while let Ok(Some(facts)) = self.view.news(&self.state) {
            assert_eq!(self.view.agrees(&self.state, &facts), Ok(true));
            let requests = self.renewals();
            self.execute(Body { facts: Some(codec::encode(&facts).into()), requests });
        }
    }

    /// Mines a block, and makes one Quay block of its facts and a request.
    pub fn mine_beside(&mut self, by: By, action: BridgeAction) {
        self.keelchain.mine(self.time_ms);
        self.follow();
        let facts = self.view.news(&self.state).unwrap().map(|it| codec::encode(&it).into());
        let request =
            by.key().sign(NetworkId([0; 32]), Nonce(self.blocks), Amount::ZERO, action.into());
        self.execute(Body { facts, requests: vec![request] });
    }

    /// Makes a Quay block of whatever facts there are, even if none.
    pub fn pass(&mut self) {
        let facts = self.view.news(&self.state).unwrap().map(|it| codec::encode(&it).into());
        let requests = if facts.is_some() { self.renewals() } else { Vec::new() };
        self.execute(Body { facts, requests });
    }

    /// Brings the view, but not Quay, up to date.
    pub fn follow(&mut self) {
        let chain = self.keelchain.chain();
        while self
            .view
            .tip()
            .is_some_and(|tip| chain.at(tip.height.0).is_none_or(|it| it.hash != tip.hash))
        {
            self.view.disconnect();
        }
        let next = self.view.tip().map_or(self.view.first().0, |tip| tip.height.0 + 1);
        for block in (next..).map_while(|height| chain.at(height)) {
            self.view.connect(&consensus::deserialize(&block.encode()).unwrap());
        }
        self.view.prune(self.state.first_needed_block());
    }

    pub fn balance(&self, of: By) -> Amount {
        self.state.balance(&of.key().id())
    }

    /// What the vault holds beyond what Quay owes and the fees that it burned.
    pub fn margin(&self) -> Option<Amount> {
        let (state, chain) = (&self.state, self.keelchain.chain());
        let held = |outpoint: &OutPoint| {
            // Quay writes a spend off only when it is buried, and so does this sum.
            let is_gone = chain.spender(outpoint).is_some() && state.spender(outpoint).is_none();
            chain.transaction(&outpoint.txid).is_some() && !is_gone
        };
        let lots =
            state.lots.iter().filter(|(_, lot)| lot.plan().is_none() && held(&lot.output.outpoint));
        let unpromised = lots.filter(|(_, lot)| !matches!(lot.status, LotStatus::Released { .. }));
        let escape_outputs = state.escape_outputs.iter().filter(|(outpoint, _)| held(outpoint));
        let vault: Amount = unpromised
            .map(|(_, lot)| lot.output.value)
            .chain(escape_outputs.map(|(_, it)| it.value))
            .sum();
        let escrow = state.withdrawals.iter().filter(|(_, it)| {
            !matches!(it.status, WithdrawalStatus::Paid(_) | WithdrawalStatus::Reclaimed(_))
        });
        let owed = (escrow.map(|(_, it)| it.amount + it.fee))
            .chain(state.operators.iter().map(|(_, it)| it.bond))
            .chain(state.lapsed_claims.iter().filter_map(|((id, _), claim)| {
                let is_paid = matches!(claim, LotStatus::Released { .. });
                Some(state.lots.get(id).filter(|_| is_paid)?.output.value)
            }))
            .chain(state.receipts.iter().map(|(_, it)| it.credit));
        vault.checked_sub(state.total_balance() + state.total_burned() + owed.sum())
    }

    /// Makes a Quay block of `body`.
    pub fn execute(&mut self, body: Body) -> Effects {
        self.blocks += 1;
        self.parent_digest = quay_state::Digest::of("world", &self.blocks);
        let slot = Slot {
            height: self.height(),
            parent: self.parent_digest,
            time_ms: self.time_ms,
            proposer: self.proposer,
        };
        let effects = Execution::run(&self.state, slot, &body).unwrap();
        self.state = effects.state.clone();
        self.events.iter_mut().for_each(|events| events.extend_from_slice(&effects.events));
        if let Some(played) = &mut self.played {
            let outcomes = effects.outcomes.iter().map(|(_, outcome)| outcome.clone()).collect();
            let (state, mined) = (self.state.clone(), self.keelchain.chain().history().len());
            played.push(Played { body, proposer: self.proposer, outcomes, state, mined });
        }
        assert!(
            !self.must_be_solvent || self.margin().is_some(),
            "Quay owes more than the vault holds"
        );
        if self.checks_invariants {
            self.state.check_invariants().unwrap_or_else(|defect| panic!("{defect}"));
        }
        effects
    }
}

fn found(cast: &Cast, settings: Settings, size: &Size, keelchain: &mut Ledger) -> Genesis {
    let (context, seats) = (&cast.context, cast.operators.len() as u16);
    let mut fund = |outputs: Vec<TxOut>| -> Vec<Coin> {
        outputs.into_iter().flat_map(|it| founding::fund(keelchain, vec![it])).collect()
    };
    let lots = fund(size.lots.iter().map(|it| context.covenant().lot().holding(*it)).collect());
    let batons = fund(vec![context.baton().holding(settings.baton_value); size.lanes]);
    let stake_trees = founding::plant_trees(cast, size.stake_outputs, fund).unwrap();
    let operators =
        (0..seats).map(|id| (OperatorId(id), (By::Operator(id).key().id(), BOND))).collect();

    let mut builder = GenesisBuilder::default();
    let in_vault: Amount = size.lots.iter().copied().sum();
    builder.fund(By::User.key().id(), in_vault - BOND * seats.into());
    let endowment = Endowment { settings, operators, lots, batons, adds_lanes: false, stake_trees };
    endowment.found(cast, keelchain, &mut builder).unwrap();
    let sequencers = (0..4).map(|index| By::Sequencer(index).key().id()).collect();
    let rules = Rules { sequencers, turn_ms: 100, fee: Amount::from_sat(10), devnet: true };
    Genesis::new(rules, builder.state())
}
