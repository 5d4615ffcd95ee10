//! Shares out a server's few slots for streams, which last as long as their callers like.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{Account, Caller, Count, GREED, Line, ROOM_TIMEOUT, StreamPlace};

impl StreamPlace {
    /// Takes one of `places`, from a party that has far more of them if none is free.
    pub async fn take(places: &Arc<Semaphore>, caller: Option<&Caller>) -> Option<Self> {
        Self::take_counted(places, caller, |line| &line.streams).await
    }

    async fn take_counted(
        places: &Arc<Semaphore>,
        caller: Option<&Caller>,
        count: Count,
    ) -> Option<Self> {
        let permit = take(places, caller, count).await?;
        let line = caller.map(|caller| caller.line.clone());
        line.as_ref().inspect(|line| _ = count(line).fetch_add(1, Ordering::Relaxed));
        Some(Self { line, count, _permit: permit })
    }
}

impl Drop for StreamPlace {
    fn drop(&mut self) {
        self.line.as_ref().inspect(|line| _ = (self.count)(line).fetch_sub(1, Ordering::Relaxed));
    }
}

async fn take(
    places: &Arc<Semaphore>,
    caller: Option<&Caller>,
    count: Count,
) -> Option<OwnedSemaphorePermit> {
    if let Ok(permit) = places.clone().try_acquire_owned() {
        return Some(permit);
    }
    caller?.end_greediest_streams(count)?;
    tokio::time::timeout(ROOM_TIMEOUT, places.clone().acquire_owned()).await.ok()?.ok()
}

impl Caller {
    /// Counts this call among the server's [listeners](super::Limits::listeners) until it ends.
    /// Returns whether there was room.
    pub async fn start_listening(&self) -> bool {
        let (places, count): (_, Count) = (&self.limiter.listeners, |line| &line.listeners);
        if self.listening.get().is_none()
            && let Some(place) = StreamPlace::take_counted(places, Some(self), count).await
        {
            self.listening.get_or_init(|| place);
            self.limiter.grow_for_listeners();
        }
        self.listening.get().is_some()
    }

    /// Hangs up on one connection of the party with the most places, if it has far more than this one.
    fn end_greediest_streams(&self, count: Count) -> Option<()> {
        let of_line = |line: &Arc<Line>| count(line).load(Ordering::Relaxed);
        let streams = |account: &Account| account.lines.values().map(of_line).sum::<usize>();
        let mut accounts = self.limiter.accounts.lock();
        let party = self.line.owner.lock().0.clone();
        let own = streams(accounts.get(&party)?) + 1;
        let most = accounts.values_mut().max_by_key(|it| streams(it));
        let lines = &mut most.filter(|it| streams(it) > GREED * own)?.lines;
        let oldest = lines.values().find(|line| of_line(line) > 0)?.serial;
        lines.remove(&oldest).map(|line| line.hung_up.cancel())
    }
}
