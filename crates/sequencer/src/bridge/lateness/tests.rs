use super::*;

const PATIENCE: Duration = Duration::from_secs(1);

fn limit_ms(answered_ms: &[u64]) -> Option<u128> {
    let answered: Vec<_> = answered_ms.iter().copied().map(Duration::from_millis).collect();
    limit(PATIENCE, &answered).map(|limit| limit.as_millis())
}

#[test]
fn nobody_is_late_until_somebody_answers() {
    assert_eq!(limit_ms(&[]), None);
}

#[test]
fn a_round_waits_longer_while_answers_keep_coming() {
    assert_eq!(limit_ms(&[20, 25, 30]), Some(1_060));
    assert_eq!(limit_ms(&[20, 400, 900]), Some(2_800));
    assert_eq!(limit_ms(&[900, 1_400, 2_500]), Some(6_000));
}

#[test]
fn cheats_that_trickle_cannot_stretch_three_rounds_past_a_plans_time() {
    assert_eq!(limit_ms(&[20, 1_000, 2_900]), Some(3_160));
    let settings = ledger::bridge::Settings::new(params::Params::test());
    assert!(3 * 3_160 < settings.signing_ms);
}

#[test]
fn patience_grows_with_the_nodes_own_strain_and_recovers() {
    let (mut strain, job) = (Strain::default(), Duration::from_millis(50));
    assert_eq!(strain.stretch(PATIENCE), PATIENCE);
    strain.record(job * 4, job);
    assert_eq!(strain.stretch(PATIENCE), PATIENCE * 4);
    (0..50).for_each(|_| strain.record(job, job));
    assert!(strain.stretch(PATIENCE) < PATIENCE * 101 / 100);
}
