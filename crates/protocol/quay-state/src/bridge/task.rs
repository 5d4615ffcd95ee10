//! The kinds of work that a Keelchain block makes due.

use serde::{Deserialize, Serialize};

/// Work that grows with a table which users can fill, and so may be spread over several blocks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each is named for the function that does it")]
pub enum Task {
    LearnSpends,
    DateWithdrawals,
    ForgetHistory,
    GiveUpEscaping,
    StartEscapes,
    ReviewPlans,
    RetireExitingOperators,
    OrderResweeps,
    ExpireMigrationFees,
    PlanMigrations,
    PlanSweeps,
    ForgetFinished,
    NotePace,
    WriteOffOverduePlans,
    FreeCancelledRoom,
}
