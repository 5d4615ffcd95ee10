//! Payouts that version 1 of the database began. Their requests had no key, so Quay has only their
//! nonces, and that database is the only record of which keys they paid.

use std::{iter::successors, time::Duration};

use anyhow::{Context, ensure};
use bitcoin::Amount;
use futures::{StreamExt, stream};
use quay_client::Client;
use quay_state::{
    AccountId, AccountKey, Action, Expiry, Fate, Nonce, Request, key_fee, transfer_fee,
};
use sqlx::{Executor, query_scalar};
use wallet::Bridge;

use super::{
    journal::Journal,
    key_rows::{KeyRows, on_quay},
    outlook::Outlook,
    record::{News, Record, UNKEYED_NONCES},
};
use crate::{database::Database, history::History};

const CLOSINGS_AT_ONCE: usize = 256;

/// Fails if Quay has executed such payouts that this database lacks, since their keys would count as
/// new. Quay must be under this release's rules, which reject any more of them. So a database that has
/// passed once, or is told to `forget`, isn't checked again.
pub(crate) async fn check_unkeyed_payouts(
    database: &Database,
    quay: &Client,
    account: AccountId,
    forget: bool,
) -> anyhow::Result<()> {
    let end = query_scalar("SELECT unkeyed_end FROM service").fetch_one(&database.readers);
    let Some(end): Option<u64> = end.await? else { return Ok(()) };
    let nonces = quay.account(&account).await?.value.nonces;
    let unused = query_scalar("SELECT nonce FROM unused_nonces").fetch_all(&database.readers);
    let taken = unused.await?.into_iter().filter(|it| nonces.is_spent(Nonce(*it))).count();
    let highest = nonces.highest_below(Nonce(UNKEYED_NONCES.end));
    let spent = successors(highest, |it| nonces.highest_below(*it));
    let lacking = taken + spent.take_while(|it| it.0 >= end.max(UNKEYED_NONCES.start)).count();
    ensure!(
        lacking == 0 || forget,
        "this database lacks {lacking} of the payouts that the account made before Quay kept their \
         keys, so those keys would be paid again. Name a copy that has them with --database. If none \
         is left, add --forget-old-keys, and never send those keys again"
    );
    let mut write = database.write().await?;
    write.execute("UPDATE service SET unkeyed_end = NULL; DELETE FROM unused_nonces").await?;
    Ok(write.commit().await?)
}

/// Closes the keys of the payouts that version 1 called failed. Until then only this database holds to
/// those failures, and an older backup would pay the keys.
pub(super) async fn close_failed_keys(
    key: &AccountKey,
    journal: &Journal,
    bridge: &Bridge,
) -> anyhow::Result<()> {
    let (account, fee) = (key.id(), bridge.quay.network().fee);
    let still_open = async || {
        let rows = KeyRows::read(bridge, account, &journal.unkeyed_failures().await?).await?;
        rows.settle(journal, bridge).await?;
        journal.unkeyed_failures().await
    };
    let (open, signer) = (still_open().await?, bridge.quay.signer(key.clone()));
    let close = |name: String| {
        let closing = Action::CloseKey { key: on_quay(account, &name) };
        bridge.carry_out(signer.sign(fee + key_fee(fee), closing))
    };
    let answers: Vec<_> =
        stream::iter(open).map(close).buffer_unordered(CLOSINGS_AT_ONCE).collect().await;
    // A closing may have been rejected because another copy's was quicker.
    let left = still_open().await?.len();
    let unclosed = || format!("can't close the keys of {left} payouts that failed before rules 4");
    match answers.into_iter().find_map(Result::err) {
        Some(why) if left > 0 => Err(why).with_context(unclosed),
        _ => Ok(()),
    }
}

/// What came of such a payout's request, unless that can still land. It is never sent again.
pub(super) async fn news_of(
    record: &Record,
    account: AccountId,
    outlook: &Outlook,
    (bridge, history): (&Bridge, &History),
) -> anyhow::Result<Option<News>> {
    let (network, order) = (bridge.quay.network(), &record.payout.order);
    // If this copy has no request, a later copy may have made one, at any time since the order.
    let earliest = (
        Expiry::after(record.payout.created_ms.min(outlook.time_ms), Duration::ZERO),
        Amount::ZERO,
    );
    let (expiry_s, fee_max) = record.attempt.map_or(earliest, |it| (it.expiry_s, it.fee_max));
    let request = Request {
        account,
        nonce: record.nonce,
        expiry_s,
        fee: transfer_fee(network.fee, order.memo.as_deref().unwrap_or_default()),
        action: order.action(network, fee_max)?,
        signature: <_>::default(),
    };
    let (id, parts) = (request.id(), bridge.settings().part_count(Amount::from_sat(order.amount)));
    let landed = |outcome, height| News::Landed { outcome, height, parts };
    Ok(Some(match outlook.fate_of(&request) {
        Fate::Open => return Ok(None),
        Fate::NeverExecuted => News::NeverExecuted,
        _ if record.attempt.is_none() => News::Undetermined,
        _ => match bridge.quay.outcome(id).await? {
            Some(proven) => landed(proven.value, proven.evidence.height.0),
            None => match history.block_of(id).await? {
                Some((header, outcomes)) => landed(outcomes[&id].clone(), header.height.0),
                None => News::Undetermined,
            },
        },
    }))
}
