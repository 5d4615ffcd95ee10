//! Version 1 kept empty accounts for good, and so had no queue of them.

use crate::State;

/// Queues each for deletion.
pub(super) fn queue(state: &mut State) {
    let empty = state.accounts.iter().filter_map(|(id, it)| Some((*id, it.idle_from()?)));
    for (id, idle_from) in Vec::from_iter(empty) {
        state.queue_for_deletion(id, idle_from);
    }
}
