use std::{
    num::NonZeroUsize,
    sync::{Arc, mpsc},
};

use cosigner::Workers;
use futures::{future::join_all, poll};
use quay_state::bridge::{SigningPlace, SweepPlanId};

/// The older its deposits, the later a plan was made.
fn place(mined: u64) -> SigningPlace {
    (params::KeelHeight(mined as u32), SweepPlanId(100 - mined))
}

#[tokio::test]
async fn the_oldest_plan_goes_first_and_takes_turns_with_seals() {
    let workers = Workers::new(NonZeroUsize::MIN);
    let ((open, gate), (report, reports)) = (mpsc::channel(), mpsc::channel());
    let mut blocker = Box::pin(workers.run(Some(place(0)), move || gate.recv().unwrap()));
    assert!(poll!(&mut blocker).is_pending());
    let job = |plan: Option<u64>| {
        let report = report.clone();
        workers.run(plan.map(place), move || report.send(plan).unwrap())
    };
    let mut jobs = join_all([Some(9), None, None, None, Some(3)].map(job));
    assert!(poll!(&mut jobs).is_pending());
    open.send(()).unwrap();
    jobs.await;
    assert_eq!(Vec::from_iter(reports.try_iter()), [None, Some(3), None, Some(9), None]);
}

#[tokio::test]
async fn a_job_whose_caller_has_left_holds_no_memory_while_the_threads_are_busy() {
    let (workers, (open, gate)) = (Workers::new(NonZeroUsize::MIN), mpsc::channel());
    let mut blocker = Box::pin(workers.run(Some(place(0)), move || gate.recv().unwrap()));
    assert!(poll!(&mut blocker).is_pending());
    let call = Arc::new(());
    for _ in 0..1_000 {
        let call = call.clone();
        assert!(poll!(Box::pin(workers.run(Some(place(1)), move || call))).is_pending());
    }
    let held = Arc::strong_count(&call) - 1;
    open.send(()).unwrap();
    assert_eq!(held, 0);
}
