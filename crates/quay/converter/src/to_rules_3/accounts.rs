//! Under rules 2 requests never expired, and empty accounts were kept for good.

use quay_state::{AccountId, codec::DecodeError};

use crate::Rows;

const ACCOUNTS: u8 = 1;
/// The queue of empty accounts, by the day from which each may be deleted.
const EMPTIED: u8 = 227;
const DAY_S: u32 = 86_400;

/// Dates each run of nonces at the halt, when every old request died, and queues empty accounts for
/// deletion. Wallets still need the runs, to tell whether an unfinished payment landed.
pub(super) fn convert(rows: &mut Rows, time_ms: u64) -> Result<(), DecodeError> {
    let (expiry_s, mut emptied) = (u32::try_from(time_ms / 1_000).unwrap_or(u32::MAX), Vec::new());
    rows.map(ACCOUNTS, |id: AccountId, (balance, runs): (u64, Vec<(u64, u64)>)| {
        if balance == 0 {
            emptied.push((if runs.is_empty() { 1 } else { expiry_s / DAY_S + 1 }, id));
        }
        let runs = runs.into_iter().map(|(distance, extent)| (distance, extent, expiry_s));
        let (known_from_s, runs) = (0u32, Vec::from_iter(runs));
        (balance, (!runs.is_empty()).then_some((known_from_s, runs)))
    })?;
    emptied.iter().for_each(|key| rows.put(EMPTIED, key, &()));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_account_is_queued_for_the_day_after_its_requests_died() {
        let ([empty, funded], mut rows) = ([1, 2].map(|nth| AccountId([nth; 32])), Rows::default());
        rows.put(ACCOUNTS, &empty, &(0, vec![(5u64, 0u64)]));
        rows.put(ACCOUNTS, &funded, &(1u64, vec![(5u64, 0u64)]));
        convert(&mut rows, 10 * u64::from(DAY_S) * 1_000 + 5).unwrap();
        let queue = rows.table::<(u16, AccountId), ()>(EMPTIED).unwrap();
        assert_eq!(Vec::from_iter(queue.into_keys()), [(11, empty)]);
    }
}
