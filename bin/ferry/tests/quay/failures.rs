//! Ends a failed test's output with its reason and a few lines of logs, since CI keeps only the end.

use std::cell::RefCell;
use std::sync::Once;

use harness::cluster::{Cluster, NodeId};

const REASON_LINES: usize = 6;
const LOG_LINES: usize = 5;
const LINE_CHARACTERS: usize = 300;

thread_local! {
    /// What this thread last panicked with, without the backtrace that an error carries.
    static REASON: RefCell<String> = RefCell::default();
}

/// Has each panic say its reason again, after the backtraces.
pub fn repeat_reasons_last() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            usual(panic);
            let whole = panic.to_string();
            let reason = whole.split("Stack backtrace:").next().unwrap_or_default();
            reason.lines().filter(|line| !line.is_empty()).take(REASON_LINES).for_each(show);
            let _its_thread_may_be_ending = REASON.try_with(|it| it.replace(reason.to_owned()));
        }));
    });
}

/// Shows the newest lines in the logs of the nodes that the reason names, or else of all.
pub fn show_logs(cluster: &Cluster) {
    let reason = REASON.take();
    let words = Vec::from_iter(reason.split(|it: char| !it.is_alphanumeric() && it != '-'));
    let is_named = |id: &NodeId| words.contains(&id.to_string().as_str());
    let mut nodes = cluster.nodes();
    if nodes.iter().any(is_named) {
        nodes.retain(is_named);
    }
    let mut lines = Vec::new();
    for id in nodes {
        lines.extend(cluster.log(id).lines().rev().take(LOG_LINES).map(|it| (it.to_owned(), id)));
    }
    // Each begins with its time.
    lines.sort();
    for (line, id) in &lines[lines.len().saturating_sub(LOG_LINES)..] {
        show(&format!("{id}: {line}"));
    }
}

fn show(line: &str) {
    eprintln!("{}", String::from_iter(line.chars().take(LINE_CHARACTERS)));
}
