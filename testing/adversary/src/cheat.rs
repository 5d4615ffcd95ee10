//! The ways to cheat. `docs/reference/cheats.md` has the details of those that clusters play.

use serde::{Deserialize, Serialize};

/// One way to cheat.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cheat {
    /// Takes batches, and pays none.
    NeverPay,
    /// Has a Payout sealed, and sends it with a bribe: over the honest one, or much later.
    PayLate,
    /// Offers to pay a batch that is paid already, with the baton that its Payout made.
    PayAgain,
    /// Sends a Payout that keeps the users' coins, under the seal of a right one.
    PayWrong,
    /// Parks a Payout at the lowest fee, under the largest child. On a cluster it also cycles, pins
    /// Challenges and Vetoes, and pays the miner to leave out honest transactions.
    Pin,
    /// Replaces the honest Payout just before each block, and then double-spends its own.
    Cycle,
    /// Claims lots with no Release, and takes each that nobody challenges. The simulation does so now
    /// and then, and a cluster as a [`Storm`](crate::Storm).
    FalseClaims,
    /// The same, for lots whose Sweep isn't mined yet.
    PreAgedClaims,
    /// The same, for every lot at once.
    ClaimStorm,
    /// Pays the miner more than any operator could outbid, to leave out the Challenges to its claims.
    BribeMiners,
    /// Reports every honest claim as false, and sends its Challenge in every block.
    FalseChallenges,
    /// Tries to cash, merge, spend and claim again with receipts that back a Release.
    ReuseReceipts,
    /// Asks for a lot that is worth more than its receipts.
    Overclaim,
    /// Registers stake outputs that don't exist, so that a burst of deposits makes lots for it
    /// alone.
    #[serde(rename = "imagine_seeds")]
    ImagineStakeOutputs,
    /// Never restocks, so that a Quay which waited for every operator's stake outputs would wait
    /// for ever.
    #[serde(rename = "stock_no_seeds")]
    StockNoStakeOutputs,
    /// Pays the miner to hold each Void back until it takes the most from its baton.
    DrainBatons,
    /// Mines a Claim alone, parks its sealed Release in the Challenge's way, and spends a receipt just
    /// ahead of the Take. This and the next four are drawn only at production's timing.
    ParkRelease,
    /// Claims falsely, and pays the miner against the Challenge, within an honest operator's ceiling.
    OutbidChallenge,
    /// The same, but it raises a hostile floor over the Challenge's rate.
    RaiseFloor,
    /// Pays more than the lot against the Challenge, and tries every Take.
    CensorChallenge,
    /// Pays the miner to leave a deposit's first Sweep out, and hangs a large child on it if it can.
    PinSweeps,
    /// Answers with shares and signatures that don't verify. In the simulation it also spoils its part
    /// of the deposit keys.
    BadSignatures,
    /// Answers heartbeats and gives nonces, but signs nothing.
    WithholdSignatures,
    /// Signs deposits, but withholds its last signature of every migration. No seed draws it.
    RefuseMigrations,
    /// Proposes facts with one [`FalseFact`](crate::FalseFact) in them, and votes against honest leaders.
    FalseFacts,
    /// Proposes [a deposit that nobody made](crate::false_mint), and votes for anyone's facts.
    FalseMint,
    /// Votes for two blocks in every view.
    Equivocate,
    /// Answers reads with true proofs of old blocks.
    StaleReads,
    /// Gives its share of a seal on anything that a cheating operator asks.
    FalseSeals,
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
    /// Lists members as silent at random, and reports absurd fee rates.
    Slander,
    /// Seals no operator's Payout, so that withdrawals time out. It takes a quorum to have effect,
    /// which is outside the trust assumptions, so no seed draws it.
    StarvePayouts,
    /// Pays a late batch one withdrawal at a time, with a bribe, and offers for the batch behind it
    /// with the baton of such a part.
    PayParts,
    /// Offers to pay every batch with a coin that doesn't exist.
    OfferInVain,
    /// Seals the Takes of its false claims with the sequencers' test keys, so that only a mined
    /// Challenge or Veto stops them. The simulation has a setting for this instead.
    ForgeTakeSeals,
}

impl Cheat {
    /// Those that a scenario file can order on real processes. Only the simulation plays the others.
    pub const ON_CLUSTERS: &[Self] = &[
        Self::FalseClaims,
        Self::NeverPay,
        Self::PayLate,
        Self::PayWrong,
        Self::Pin,
        Self::BadSignatures,
        Self::WithholdSignatures,
        Self::FalseChallenges,
        Self::BribeMiners,
        Self::Equivocate,
        Self::Censor,
        Self::FalseMint,
        Self::StaleReads,
        Self::FalseSeals,
        Self::ForgeTakeSeals,
    ];
}

/// Its name in scenarios and reports.
impl std::fmt::Display for Cheat {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}
