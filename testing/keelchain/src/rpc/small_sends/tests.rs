use super::super::call::{Call, answer};
use super::super::caller::Caller;
use super::super::turns::Turns;
use super::{SMALL_TURNS, SmallSends};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;

#[tokio::test]
async fn sends_that_wait_for_a_slow_ledger_share_one_run_and_each_gets_its_own_answer() {
    let (runs, sizes) = std::sync::mpsc::channel();
    let sends = Arc::new(SmallSends::start(move |calls| {
        runs.send(calls.len()).unwrap();
        std::thread::sleep(Duration::from_millis(20));
        calls.iter().map(|call| answer(&call.method)).collect()
    }));
    let (turns, mut callers) = (Turns::new(SMALL_TURNS), JoinSet::new());
    for nth in 0..2 * SMALL_TURNS {
        let (sends, place) =
            (sends.clone(), turns.enter(Caller::Address(Ipv4Addr::LOCALHOST.into())).unwrap());
        callers.spawn(async move {
            let call = Call::read(&format!(r#"{{"method":"{nth}"}}"#)).unwrap();
            let answer = sends.send(call, place).await.ok().unwrap();
            assert_eq!(answer.get(), format!(r#""{nth}""#));
        });
    }
    callers.join_all().await;
    let sizes = Vec::from_iter(sizes.try_iter());
    assert!(sizes.len() <= 32 && sizes.iter().all(|size| *size <= SMALL_TURNS), "{sizes:?}");
}
