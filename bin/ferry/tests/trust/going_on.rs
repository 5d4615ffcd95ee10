//! The runbook's ways to bring back an operator that an alarm about Quay has stopped.

use harness::cluster::{CONFIG_FILE, DATA_FOLDER, Disk, NodeId};
use quay_state::Forge;
use quay_state::{Digest, Header};

use crate::trust::{
    absurd_rows::crashed,
    captors::{Captors, GUARD, PATIENCE, open_replica},
    forging::push_forged,
    guarded,
};

/// Restarts it without these files, and with its owner's consent. It must then follow Quay with no alarm.
async fn restart(captors: &mut Captors, without: &[&str]) {
    let cluster = &captors.bridge.cluster;
    cluster.kill(&[GUARD]);
    let folder = cluster.folder_of(GUARD).join(DATA_FOLDER);
    without.iter().for_each(|file| std::fs::remove_file(folder.join(file)).unwrap());
    std::fs::write(folder.join("accept-snapshot"), "").unwrap();
    while let Some(facts) = captors.news() {
        captors.certify(Some(&facts), 0);
    }
    captors.start_guard().await;
    captors.bridge.cluster.wait_ready(&[GUARD], PATIENCE).await.unwrap();
    let alarms = captors.bridge.cluster.health(GUARD).await.unwrap().alarms;
    assert!(alarms.is_empty(), "{alarms:?}");
}

async fn assert_a_plain_restart_keeps_the_alarm(captors: &Captors, words: &str) {
    captors.bridge.cluster.kill(&[GUARD]);
    captors.bridge.cluster.start(&[GUARD], Disk::Kept).unwrap();
    captors.until_alarm("quay_untrusted", words).await;
}

/// It keeps its mirror and its signing log, so it still guards its lots.
async fn sync_again(captors: &mut Captors) {
    restart(captors, &["blocks.v3.redb", "checkpoint.v3.redb"]).await;
    captors.assert_claim_is_vetoed().await;
}

/// A branch that shares only the genesis with what the operator has.
fn grow_another_branch(captors: &mut Captors, name: &str) {
    let height = captors.replica.head().height();
    captors.replica = open_replica(&captors.bridge, name, &Default::default());
    (0..=height.0).for_each(|_| captors.certify(None, 1));
}

fn serve_another_branch(captors: &mut Captors) {
    grow_another_branch(captors, "another");
    captors.serve();
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_fork_it_joins_the_branch_that_stands() {
    let mut captors = guarded(0).await;
    serve_another_branch(&mut captors);
    captors.until_alarm("quay_forked", "").await;
    sync_again(&mut captors).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn and_after_a_false_fact() {
    let mut captors = guarded(0).await;
    let lie = captors.lie_about_the_lot().await;
    captors.tell(&lie).await;
    captors.until_alarm("quay_untrusted", "which Keelchain doesn't show").await;
    assert_a_plain_restart_keeps_the_alarm(&captors, "which Keelchain doesn't show").await;
    serve_another_branch(&mut captors);
    sync_again(&mut captors).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn and_after_rows_that_crashed_it() {
    let mut captors = crashed(0).await;
    serve_another_branch(&mut captors);
    sync_again(&mut captors).await;
}

async fn go_on_after_a_block_with(spoil: fn(&mut Header)) {
    let mut captors = guarded(0).await;
    captors.serve_an_invalid_block(spoil);
    captors.until_alarm("quay_invalid_block", "").await;
    serve_another_branch(&mut captors);
    sync_again(&mut captors).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn and_after_an_invalid_block() {
    go_on_after_a_block_with(|header| header.state_root = Digest([1; 32])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn and_after_a_block_with_false_outcomes() {
    go_on_after_a_block_with(|header| header.outcomes_root = Digest([1; 32])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn and_after_a_snapshot_that_no_blocks_could_have_led_to() {
    let mut captors = guarded(0).await;
    push_forged(&mut captors, |state| _ = state.counters.update(&(), |it| it.plans += 1));
    captors.until_heard().await;
    captors.go_silent();
    grow_another_branch(&mut captors, "forged");
    push_forged(&mut captors, |_the_count_of_plans_has_gone_back| {});
    captors.until_alarm("quay_invalid_block", "no blocks could have led to").await;
    serve_another_branch(&mut captors);
    sync_again(&mut captors).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn after_blocks_that_it_missed_it_takes_its_owners_consent() {
    let mut captors = guarded(1).await;
    captors.go_silent();
    (0..100).for_each(|_| captors.certify(None, 0));
    captors.serve();
    captors.until_heard().await;
    let facts = captors.mine_and_look().await;
    captors.tell(&facts).await;
    captors.until_alarm("quay_untrusted", "skipped blocks").await;
    assert_a_plain_restart_keeps_the_alarm(&captors, "skipped blocks").await;
    restart(&mut captors, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lie_that_was_told_while_it_was_down_is_caught() {
    let mut captors = guarded(0).await;
    captors.bridge.cluster.kill(&[GUARD]);
    let lie = captors.lie_about_the_lot().await;
    captors.certify(Some(&lie), 0);
    assert_a_plain_restart_keeps_the_alarm(&captors, "which Keelchain doesn't show").await;
}

/// Returns its configuration file.
fn shorten_its_log(captors: &Captors) -> std::path::PathBuf {
    let file = captors.bridge.cluster.folder_of(GUARD).join(CONFIG_FILE);
    let shorten = |line: &str| match line.split_once(" = ") {
        Some(("history_bytes", _)) => "history_bytes = 60000\n".to_owned(),
        Some(("checkpoint_bytes", _)) => "checkpoint_bytes = 2000\n".to_owned(),
        _ => format!("{line}\n"),
    };
    let config = String::from_iter(std::fs::read_to_string(&file).unwrap().lines().map(shorten));
    std::fs::write(&file, config).unwrap();
    file
}

/// Quay is honest and keeps every block, and the operator misses none.
#[tokio::test(flavor = "multi_thread")]
async fn a_restart_is_no_breach_though_its_log_is_shorter_than_a_keelchain_block() {
    let mut captors = Captors::start(1).await;
    serve_another_branch(&mut captors);
    let file = shorten_its_log(&captors);
    captors.start_guard().await;
    let landmark = captors.replica.head().height();
    for _ in 0..300 {
        captors.certify(None, 0);
        captors.until_heard().await;
    }
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    captors.bridge.cluster.kill(&[GUARD]);
    let config = operator::Config::load(&file).unwrap();
    let own = follower::open_replica(&config.genesis_file, &config.data_dir, &config.replica);
    assert!(own.unwrap().oldest() > landmark);

    captors.start_guard().await;
    let alarms = captors.bridge.cluster.health(GUARD).await.unwrap().alarms;
    assert!(!alarms.contains_key("quay_untrusted"), "{alarms:?}");
}

/// It misses more than the sequencers' logs hold, and more than its own does. The veto is on, so
/// nobody could attest to a snapshot. The lie at the end shows that it checked what it had missed.
#[tokio::test(flavor = "multi_thread")]
async fn a_long_outage_is_no_breach_and_hides_no_lie() {
    let mut captors = Captors::start(1).await;
    shorten_its_log(&captors);
    captors.start_guard().await;
    let go_on_without_it = |captors: &Captors, facts| {
        let heard = captors.replica.head().height();
        captors.bridge.cluster.kill(&[GUARD]);
        captors.certify(Some(&facts), 0);
        (0..300).for_each(|_| captors.certify(None, 0));
        assert!(captors.replica.oldest() > heard.next());
    };
    let facts = captors.mine_and_look().await;
    go_on_without_it(&captors, facts);
    captors.start_guard().await;
    let alarms = captors.bridge.cluster.health(GUARD).await.unwrap().alarms;
    assert!(!alarms.contains_key("quay_untrusted"), "{alarms:?}");

    let lie = captors.lie_about_the_lot().await;
    go_on_without_it(&captors, lie);
    captors.bridge.cluster.start(&[GUARD], Disk::Kept).unwrap();
    captors.until_alarm("quay_untrusted", "which Keelchain doesn't show").await;
}

/// Nobody can attest to a snapshot then, so an operator that was away needs them from somewhere.
#[tokio::test(flavor = "multi_thread")]
async fn with_the_veto_on_it_keeps_the_blocks_that_it_has_checked() {
    let mut captors = Captors::start(1).await;
    serve_another_branch(&mut captors);
    let file = shorten_its_log(&captors);
    captors.start_guard().await;
    let early = captors.replica.head().height().next();
    for _ in 0..600 {
        captors.certify(None, 0);
        captors.until_heard().await;
    }
    captors.bridge.cluster.kill(&[GUARD]);
    let operator::Config { genesis_file, data_dir, replica, .. } =
        operator::Config::load(&file).unwrap();
    let keeping = replica::Options { old_blocks_after: early, ..replica };
    let own = follower::open_replica(&genesis_file, &data_dir, &keeping).unwrap();
    assert!(own.oldest() > early.next());
    assert_eq!(own.facts_after(early, 1).len(), 1, "it has dropped them");
}

#[tokio::test(flavor = "multi_thread")]
async fn with_the_veto_on_it_gets_the_blocks_that_it_missed_from_another_operator() {
    gets_its_blocks_from_another_operator(&[]).await;
}

/// Its copy of Quay is then back at the genesis, like an empty disk's, but its standing is not.
#[tokio::test(flavor = "multi_thread")]
async fn and_those_of_a_log_that_it_lost_before_its_first_checkpoint() {
    gets_its_blocks_from_another_operator(&["blocks.v3.redb"]).await;
}

/// The sequencers have lost the blocks that it missed, and the other operator has not. It comes back
/// `without` these files.
async fn gets_its_blocks_from_another_operator(without: &[&str]) {
    let (mut captors, other) = (Captors::start(1).await, NodeId { index: 1, ..GUARD });
    captors.keep_no_old_blocks();
    captors.bridge.cluster.start(&[other], Disk::Kept).unwrap();
    captors.until_heard_by(other).await;
    captors.start_guard().await;
    captors.until_heard_by(other).await;
    captors.bridge.cluster.kill(&[GUARD]);
    let folder = captors.bridge.cluster.folder_of(GUARD).join(DATA_FOLDER);
    without.iter().for_each(|file| std::fs::remove_file(folder.join(file)).unwrap());
    let heard = captors.replica.head().height();
    while captors.replica.oldest() <= heard.next() {
        captors.certify(None, 0);
        captors.until_heard_by(other).await;
    }
    let lie = captors.lie_about_the_lot().await;
    captors.certify(Some(&lie), 0);
    captors.bridge.cluster.start(&[GUARD], Disk::Kept).unwrap();
    captors.until_alarm("quay_untrusted", "").await;
    let alarms = captors.bridge.cluster.health(GUARD).await.unwrap().alarms;
    assert!(alarms["quay_untrusted"].contains("which Keelchain doesn't show"), "{alarms:?}");
}
