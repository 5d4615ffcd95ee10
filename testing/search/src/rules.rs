//! One game's settings, and the adversary's powers in it. All are within the bridge's trust
//! assumptions.

use fastrand::Rng;

/// The operators that run the real code.
pub(crate) const HONEST: [u16; 2] = [0, 1];
/// The operators whose keys the adversary has. A newcomer is its too, but only sits.
pub(crate) const CHEATS: [u16; 2] = [2, 3];

/// From this game on, half of those with the veto off have lots that must be redeemed. The earlier
/// games stay as they are, since planted bugs are known to show in them.
pub const FIRST_REDEEM_GAME: u64 = 1_000;
/// Half of the thousand games from this one have partial Payouts and withdrawals with no deadline.
pub const FIRST_PART_GAME: u64 = 2_000;

/// From this game on, the cheats refuse migrations in those with the veto off.
pub const FIRST_RESCUE_GAME: u64 = 3_000;
/// From this game on, withdrawals come one after another in half of them, so that batches grow.
pub const FIRST_GROWTH_GAME: u64 = 4_000;

/// How much of Keelchain the adversary owns.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Miners {
    /// Every block. No Challenge need ever land, and an honest claim can be robbed of its stake.
    Owned,
    /// Two blocks in a row at most, and one reorg in twelve blocks. Honest stakes must survive that.
    Shared,
}

/// What a game is played under.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Rules {
    /// As in [`params::Params`].
    pub veto_operators: u16,
    /// Whether the cheats seal their own Takes, so that only a Challenge or a Veto stops a false claim.
    pub forges_take_seals: bool,
    /// Whether an operator has just joined, so that every lot is due to be migrated.
    pub has_newcomer: bool,
    /// Whose the blocks are.
    pub miners: Miners,
    /// Whether 6 to 8 cheating sequencers keep two forks of Quay. Each side then keeps every rule,
    /// since all of its certificates and seals have an honest signer.
    pub is_forked: bool,
    /// Whether each operator lacks a Claim on half of the founding lots, and cheats ask for Redeems.
    pub has_redeems: bool,
    /// Whether the cheats keep the last signature of each migration that needs one of theirs, so that
    /// the adversary alone holds it, and it races the rescue that follows.
    pub refuses_migrations: bool,
    /// Whether withdrawals come in crowds, some with no deadline, and cheats pay parts of batches.
    pub has_parts: bool,
    /// Whether batches grow within a block, and the adversary keeps their Payouts of every size.
    pub has_growth: bool,
}

impl Rules {
    /// A quarter of all games are forked, and three eighths have forged seals.
    pub fn draw(seed: u64) -> Self {
        let mut dice = Rng::with_seed(!seed);
        let is_forked = dice.u8(..4) == 0;
        let veto_operators = [0, 0, 1, 2][dice.usize(..4)];
        Self {
            veto_operators,
            forges_take_seals: !is_forked && !dice.bool(),
            has_newcomer: dice.bool(),
            miners: if is_forked || dice.u8(..3) > 0 { Miners::Owned } else { Miners::Shared },
            is_forked,
            has_redeems: veto_operators == 0 && seed >= FIRST_REDEEM_GAME && dice.bool(),
            refuses_migrations: veto_operators == 0 && seed >= FIRST_RESCUE_GAME,
            has_parts: (FIRST_PART_GAME..FIRST_RESCUE_GAME).contains(&seed) && dice.bool(),
            has_growth: seed >= FIRST_GROWTH_GAME && dice.bool(),
        }
    }

    /// With forged seals only a Challenge stops a false claim, so some miner must take it.
    pub(crate) fn allow_false_claims(self) -> bool {
        !self.forges_take_seals || self.miners == Miners::Shared
    }

    /// Their names in the count of paths.
    pub(crate) fn names(self) -> [&'static str; 3] {
        [
            if self.veto_operators > 0 { "rules: veto on" } else { "rules: veto off" },
            if self.forges_take_seals { "rules: forged seals" } else { "rules: true seals" },
            match self.miners {
                _ if self.is_forked => "rules: Quay is forked",
                Miners::Owned => "rules: the adversary mines every block",
                Miners::Shared => "rules: some miners are honest",
            },
        ]
    }
}
