use super::*;

fn limit_ms(asked: usize, answered_ms: &[u64]) -> Option<u128> {
    let answered: Vec<_> = answered_ms.iter().copied().map(Duration::from_millis).collect();
    limit(Duration::from_secs(1), asked, &answered).map(|limit| limit.as_millis())
}

#[test]
fn nobody_is_late_until_somebody_answers() {
    assert_eq!(limit_ms(40, &[]), None);
}

#[test]
fn a_round_that_is_slow_for_everyone_waits_longer() {
    assert_eq!(limit_ms(4, &[20, 25, 30]), Some(1_060));
    assert_eq!(limit_ms(4, &[900, 1_400, 1_500]), Some(4_000));
}

#[test]
fn a_majority_that_is_silent_or_trickles_cannot_stretch_the_round() {
    assert_eq!(limit_ms(4, &[20]), Some(1_160));
    assert_eq!(limit_ms(4, &[20, 1_000, 1_100]), Some(1_160));
}
