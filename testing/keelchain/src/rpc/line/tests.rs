use super::*;
use crate::rpc::caller::{Logins, authorization};
use axum::http::{HeaderMap, header};

fn address(last: u8) -> Caller {
    Caller::Address([192, 0, 2, last].into())
}

fn order<T>(mut line: Line<T>) -> Vec<T> {
    std::iter::from_fn(|| line.pop()).collect()
}

#[test]
fn a_caller_waits_one_turn_for_each_other_address_however_often_they_call() {
    let mut line = Line::new();
    for last in (0..39).cycle().take(39 * 400) {
        line.join(address(last), Amount::ZERO, "flood");
    }
    line.join(address(39), Amount::ZERO, "honest");
    assert_eq!(order(line).iter().position(|it| *it == "honest"), Some(39));
}

#[test]
fn those_who_pay_go_by_what_they_paid_and_get_every_other_turn() {
    let mut line = Line::new();
    for units in [0, 0, 10, 30, 20, 40] {
        line.join(address(1), Amount::from_sat(units), units);
    }
    assert_eq!(order(line), [40, 0, 30, 0, 20, 10]);
}

/// A Payout or a bump is a few calls, and each waits in the common line. This many connections made
/// withdrawals late.
#[test]
fn a_caller_waits_no_longer_for_a_flood_from_its_own_address() {
    let logins = Logins::new(&["watcher:secret".into()]);
    let at_the_floods_address = |login: &str| {
        let given = (header::AUTHORIZATION, authorization(login).parse().unwrap());
        logins.caller([192, 0, 2, 0].into(), &HeaderMap::from_iter([given]))
    };
    let turns_waited = |honest| {
        let mut line = Line::new();
        for guess in 0..1_248 {
            line.join(at_the_floods_address(&format!("watcher:{guess}")), Amount::ZERO, "flood");
        }
        line.join(honest, Amount::ZERO, "honest");
        order(line).iter().position(|it| *it == "honest").unwrap()
    };
    let (apart, beside) =
        (turns_waited(address(1)), turns_waited(at_the_floods_address("watcher:secret")));
    assert_eq!(apart, 1);
    assert!(beside <= apart, "it waits {beside} turns");
    // With no login its call differs in nothing from the flood's, so it can only take its turn.
    assert_eq!(turns_waited(at_the_floods_address("watcher:")), 1_248);
}
