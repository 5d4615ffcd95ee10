//! A crash shows in all of a process's monitors, so this test has a program to itself.

#[tokio::test]
async fn a_task_that_panics_shows_in_health_though_nobody_waits_for_it() {
    let monitor = node_runtime::Monitor::new("relay");
    let stopped = node_runtime::spawn(std::future::pending::<()>());
    stopped.abort();
    assert!(stopped.await.is_err() && node_runtime::spawn(async {}).await.is_ok());
    assert!(monitor.health().problems().is_empty());

    let crashing = node_runtime::spawn(async { panic!("an overflow") });
    while !crashing.is_finished() {
        tokio::task::yield_now().await;
    }
    assert!(monitor.health().alarms["task_crashed"].contains(file!()));
}
