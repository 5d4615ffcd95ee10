//! Where a call waits while its body arrives, before anyone knows whose it is.
//!
//! A fixed number of places would let strangers fill them all and keep the members out. Here the
//! oldest calls make room instead, and a member's call arrives too quickly to grow old.

use std::sync::atomic::{AtomicUsize, Ordering};

use axum::body::Body;
use futures::StreamExt;
use tokio::sync::watch;

use crate::{Refusal, call::BODY_BYTES_MAX};

/// The lobby holds only what arrived in this generation and the last.
const GENERATION_BYTES: usize = 32 << 20;
/// What a call costs before its first byte: its task, its stream and their buffers.
const CALL_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(crate) struct Lobby {
    arrived_bytes: AtomicUsize,
    generation: watch::Sender<usize>,
}

impl Lobby {
    /// The whole of `body`, unless so much else arrives meanwhile that it has to make room.
    pub(crate) async fn receive(&self, body: Body) -> Result<Vec<u8>, Refusal> {
        let mut generation = self.generation.subscribe();
        let entered = *generation.borrow();
        self.count(CALL_BYTES);
        tokio::select! {
            biased;
            whole = self.read(body) => whole,
            _ = generation.wait_for(|now| *now > entered + 1) => Err(Refusal::Busy),
        }
    }

    async fn read(&self, body: Body) -> Result<Vec<u8>, Refusal> {
        let (mut chunks, mut whole) = (body.into_data_stream(), Vec::new());
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.ok().filter(|chunk| whole.len() + chunk.len() <= BODY_BYTES_MAX);
            let chunk = chunk.ok_or(Refusal::Unauthenticated)?;
            self.count(chunk.len());
            whole.extend_from_slice(&chunk);
        }
        Ok(whole)
    }

    fn count(&self, size_bytes: usize) {
        let before = self.arrived_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        if before % GENERATION_BYTES + size_bytes >= GENERATION_BYTES {
            self.generation.send_modify(|generation| *generation += 1);
        }
    }
}
