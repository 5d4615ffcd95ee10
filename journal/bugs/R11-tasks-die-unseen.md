# R11: A lasting task could die while `/health` said 200

Component: node runtime
Status: fixed
Tests: `a_task_that_panics_shows_in_health_though_nobody_waits_for_it`

An independent review found it by reading; no trigger is known. `Monitor::spawn` raised an alarm on a panic, but over forty tasks were started with `tokio::spawn`, among them the one that resends Releases.
The hub of wallets' streams also swallowed a panic. An overflow, which is meant to stop a node, stopped one task.

`tasks::spawn` notes where a task that panics was started, and each of the process's monitors then raises `task_crashed`. It needs no monitor, so the clients can use it too.
Clippy denies `tokio::spawn` outside tests. A connection's and a call's own tasks are let off, since their caller sees the failure, and a stranger should not be able to raise a lasting alarm.
The lint doesn't cover a `JoinSet`.

We first planned a panic hook, which would need no lint. It can't tell a panic that is caught on purpose, as the store catches those of a damaged file.
It costs a `catch_unwind` for each poll. The test uses the new function, so it could not be run on the old code.
