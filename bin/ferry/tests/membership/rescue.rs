//! One founder and the seal move the vault to a newcomer, past three founders that sign nothing.

use std::{path::Path, sync::Arc};

use anyhow::ensure;
use harness::{bench::Run, bridge::Bridge, scenario::Scenario};
use quay_state::State;
use tx_graph::OperatorId;

use super::{
    NEWCOMER,
    crew::{Crew, FERRY},
};

#[tokio::test(flavor = "multi_thread")]
async fn one_signer_opens_every_lot_to_a_newcomer_under_load_with_a_clean_audit() {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/membership/rescue.toml");
    let run = Run::new(Scenario::load(&file).unwrap(), &[]).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let report = run.play_beside(FERRY.as_ref(), folder.path(), seat_a_newcomer).await.unwrap();
    println!("{report}");
    assert!(report.passed(), "the record is in {}", folder.keep().display());
}

async fn seat_a_newcomer(bridge: Arc<Bridge>) -> anyhow::Result<()> {
    let (crew, mut was_rescued) = (Crew::new(bridge)?, false);
    crew.join(NEWCOMER, &[0, 1, 2]).await?;
    let is_open = |state: &State| {
        was_rescued |= state.plans.iter().any(|(_, plan)| {
            let first = plan.sweep.migrated_coins().first();
            let spender = first.and_then(|lot| state.spender(&lot.outpoint));
            plan.sweep.rescuer_of_lots().is_some() && spender.is_some_and(|by| by.txid == plan.txid)
        });
        let mut vault = state.lots.iter().filter(|(_, lot)| lot.plan().is_none());
        vault.all(|(_, lot)| state.has_redeem_path(lot, OperatorId(NEWCOMER)))
    };
    crew.until("every lot is open to the newcomer", is_open).await?;
    ensure!(was_rescued, "no rescue of lots was mined");
    Ok(())
}
