//! Users who lock coins for each other, and pay many at once. They draw no dice.

use bitcoin::Amount;
use params::KeelHeight;
use quay_state::{Action, Digest, LockState, LockTerms, Payment, Secret, Timeout};

use crate::{TICKS_PER_BLOCK, founding::user_account, scenario::USERS, stage::SimulationStage};

const AMOUNT: Amount = Amount::from_sat(1_000);

fn secret(nth: u64) -> Secret {
    Secret(Digest::of("simulation/secret", &nth).0)
}

/// Makes one of `count` locks in each Keelchain block. Of every four, one is unlocked at once, one when it
/// is overdue, one is declined, and one is left to return.
pub(crate) fn lock_and_unlock(stage: &mut SimulationStage, count: u32) {
    let (tick, state) = (stage.tick, stage.quay.state());
    let user = |nth: u32| user_account(nth as usize % USERS);
    if let nth = tick / TICKS_PER_BLOCK
        && nth < count
        && tick.is_multiple_of(TICKS_PER_BLOCK)
    {
        let (to, hash, memo) = (user(nth + 1), secret(nth.into()).hash(), nth.to_string());
        let timeout = Timeout::KeelchainHeight(KeelHeight(stage.keel.tip().0 + 3));
        let terms = LockTerms { to, amount: AMOUNT, hash, timeout, memo };
        stage.quay.post(tick, user(nth), Action::Lock(terms.into()));
        let payment = |to| Payment { to: user(to), amount: AMOUNT, memo: String::new() };
        stage.quay.post(
            tick,
            user(nth),
            Action::PayMany { payments: [0, 1, 2].map(payment).into() },
        );
    }
    for (&lock, row) in state.locks.iter().filter(|(_, row)| row.holds_coins()) {
        let nth: u64 = row.terms.memo.parse().expect("each lock's memo is its number");
        let action = match (nth % 4, row.state) {
            (0, _) | (1, LockState::Overdue { .. }) => Action::Unlock { lock, secret: secret(nth) },
            (2, _) if tick.is_multiple_of(TICKS_PER_BLOCK) => Action::Decline { lock },
            _ => continue,
        };
        stage.quay.post(tick, row.terms.to, action);
    }
}
