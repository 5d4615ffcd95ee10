//! What a seed draws before its run starts: the bridge's shape, its users' plans, faults and cheats.
//!
//! Every draw stays inside the trust assumptions, so any violation is a bug.

mod cheats;
mod dice;
mod draw;
mod faults;
mod faulty_nodes;
mod hard_times;
mod light;
mod production;
mod reporting;
mod seat;
mod storm;

use std::collections::{BTreeMap, BTreeSet};

pub use adversary::Cheat;
use bitcoin::Amount;
use quay_state::{
    SequencerIndex,
    bridge::{Member, ReclaimForm, Settings},
};
use tx_graph::OperatorId;

pub use self::faults::{Disk, Fault, Trouble};
pub use seat::Seat;

/// The 2 seconds between Keelchain's blocks that the test timeouts are made for.
pub const TICKS_PER_BLOCK: u32 = 8;
/// In a tick each node acts once at most.
pub(crate) const TICK_MS: u64 = 250;
/// How far behind Keelchain a member is promised that its node may be.
pub(crate) const LAG_BLOCKS_MAX: u8 = 2;
pub(crate) const USERS: usize = 3;
/// Three times what ten of the largest withdrawals come to, since lost races tie coins up too.
const AMPLE_LOTS: u64 = 24;

/// One run, apart from the luck of its network. A test may change any field.
#[derive(Debug, Clone)]
pub struct Scenario {
    /// Fixes what is drawn while it runs.
    pub seed: u64,
    /// The bridge's constants.
    pub settings: Settings,
    /// How many operators there are.
    pub operators: u16,
    /// How many sequencers there are.
    pub sequencers: u8,
    /// How many lanes there are, the escape lane included.
    pub lanes: usize,
    /// Whether operators add more. No seed draws that, since few lanes make for more races.
    pub adds_lanes: bool,
    /// The founding lots.
    pub lots: Vec<Amount>,
    /// How many seeds of each size a claimant has beyond those for the founding lots.
    pub spare_stake_outputs: u32,
    /// How many coins each operator splits its wallet into.
    pub wallet_coins: u64,
    /// What each operator starts with. If that is [ample](Self::is_liquid), it must never run short.
    pub wallet: Amount,
    /// The proportions of the coins that it starts with.
    pub wallet_shares: Vec<u64>,
    /// Whether a run lasts until no credit covers a lot that is worth its fees. That holds of a
    /// vault with no large lots to save up for.
    pub must_repay: bool,
    /// The most that an operator spends on one Payout's fee. The books assume that it is enough.
    pub payout_fee_max: Amount,
    /// With the veto on, the books count no coin up to this as one that can fund a
    /// Payout. Zero, but for one seed.
    pub uncounted_coin_max: Amount,
    /// How often a healthy node is a tick behind either ledger, or its message a tick late.
    pub lag_percent: u8,
    /// Whether members' Keelchain nodes can lag or fork. Coordinators then wait for signers that plead
    /// lag, and members' requests expire.
    pub has_own_nodes: bool,
    /// Whether operators hold only the bridge's tables while the rota doesn't call on them.
    pub has_light_operators: bool,
    /// Whether operators tell Quay what they can front. If none does, coins set no limit on deadlines.
    pub reports_floats: bool,
    /// How far apart Keelchain's blocks are.
    pub ticks_per_block: u32,
    /// How long one sequencer leads.
    pub turn_ticks: u32,
    /// For how many blocks faults begin and cheats start new claims. Other cheating never ends.
    pub stormy_blocks: u32,
    /// Whether cheats seal their own Takes with the sequencers' keys. Only a mined Challenge or Veto
    /// then stops a false claim, so the seal can't hide a flaw in those.
    pub forges_take_seals: bool,
    /// The dishonest members, and what each does.
    pub cheats: BTreeMap<Member, BTreeSet<Cheat>>,
    /// Each with the tick at which it strikes.
    pub faults: Vec<(u32, Fault)>,
    /// What users pay in.
    pub deposits: Vec<Deposit>,
    /// What each lender starts with. If there are any, every depositor asks for an advance.
    pub lenders: Vec<Amount>,
    /// What users ask to be paid.
    pub withdrawals: Vec<Withdrawal>,
    /// How many locks users make, each beside a request that pays many. One seed in eight draws some.
    pub locks: u32,
    /// Changes of the roster, each with the tick before which it doesn't begin.
    pub shifts: Vec<(u32, Shift)>,
    /// Seats whose sequencers are replaced, each with the tick before which that doesn't begin.
    pub replacements: Vec<(u32, SequencerIndex)>,
}

/// A change of the roster. Each new key is honest, and has the next id.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Shift {
    /// A newcomer asks for a seat. Cheats may withhold their consent.
    Join,
    /// A founder leaves.
    Leave(OperatorId),
    /// An honest founder changes its key.
    Rotate(OperatorId),
}

/// A user's plan to deposit.
#[derive(Debug, Clone, Copy)]
pub struct Deposit {
    /// Who deposits.
    pub user: usize,
    /// How much.
    pub value: Amount,
    /// When it pays.
    pub pay_tick: u32,
    /// When it asks Quay to look out for its address, which may be later.
    pub open_tick: u32,
}

/// A user's plan to withdraw.
#[derive(Debug, Clone, Copy)]
pub struct Withdrawal {
    /// Who withdraws.
    pub user: usize,
    /// How much.
    pub amount: Amount,
    /// When it asks.
    pub tick: u32,
    /// The timeout path that it takes as soon as it may, unless it waits for ever.
    pub reclaim: Option<ReclaimForm>,
}

impl Scenario {
    /// How many operators' keys there are: the founders', and those that wait for a seat.
    pub fn operator_keys(&self) -> u16 {
        let new = self.shifts.iter().filter(|(_, shift)| !matches!(shift, Shift::Leave(_)));
        self.operators + new.count() as u16
    }

    /// The founders that never leave or rotate.
    pub(crate) fn stayers(&self) -> BTreeSet<OperatorId> {
        let goes = |id| {
            self.shifts.iter().any(|(_, it)| [Shift::Leave(id), Shift::Rotate(id)].contains(it))
        };
        (0..self.operators).map(OperatorId).filter(|id| !goes(*id)).collect()
    }

    /// Everyone who runs a node.
    pub fn seats(&self) -> Vec<Seat> {
        let sequencers = (0..self.sequencers).map(|it| Member::Sequencer(SequencerIndex(it)));
        let operators = (0..self.operator_keys()).map(|id| Member::Operator(OperatorId(id)));
        sequencers.chain(operators).map(Seat::Member).chain([Seat::Watcher]).collect()
    }

    pub(crate) fn stormy_ticks(&self) -> u32 {
        self.stormy_blocks * self.ticks_per_block
    }

    /// Each tick at which a user or a member's owner acts, or a fault begins or ends.
    pub(crate) fn agenda(&self) -> BTreeSet<u32> {
        let changes = self.shifts.iter().map(|it| it.0);
        let changes = changes.chain(self.replacements.iter().map(|it| it.0));
        self.users_and_faults().chain(changes).collect()
    }

    /// The tick by which every fault has ended, and every user has begun.
    pub(crate) fn healed_tick(&self) -> u32 {
        self.users_and_faults().fold(self.stormy_ticks(), u32::max)
    }

    fn users_and_faults(&self) -> impl Iterator<Item = u32> {
        let faults = self.faults.iter().copied();
        faults
            .flat_map(|(tick, mut fault)| [tick, tick + fault.ticks_mut().map_or(0, |it| *it)])
            .chain(self.deposits.iter().flat_map(|it| [it.pay_tick, it.open_tick]))
            .chain(self.withdrawals.iter().map(|it| it.tick))
    }

    pub(crate) fn is_squeezed(&self) -> bool {
        self.faults.iter().any(|(_, fault)| matches!(fault, Fault::Squeeze { .. }))
    }

    /// Whether one operator could front every withdrawal alone.
    pub fn is_liquid(&self) -> bool {
        self.wallet >= self.settings.params.lot_max * AMPLE_LOTS
    }
}
