//! How far away a quorum is, measured by asking every peer to send a message back.
//!
//! A view that times out can't tell a dead leader from a slow link, so timeouts that only double
//! lose several views before they fit. An echo tells them apart in one round trip.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use commonware_runtime::Clock;
use futures::StreamExt;

use crate::{Inbox, Outbox, Seat, Timing};

const CALL: u8 = 0;
const ECHO: u8 = 1;
/// Echoes come as often as calls go out, however long they take. A peer that has sent none for this
/// long is down or cut off.
const REMEMBERED: Duration = Timing::RETRY.saturating_mul(4);
/// The time between calls while views are on time, which itself shows that the links are quick.
const CALM_GAP: Duration = Duration::from_secs(4);

/// When each peer's newest echo came, and how long it took.
#[derive(Default)]
pub(super) struct Echoes(BTreeMap<Seat, (SystemTime, Duration)>);

impl Echoes {
    pub fn hear(&mut self, peer: Seat, took: Duration, now: SystemTime) {
        self.0.insert(peer, (now, took));
    }

    /// The round trip to the farthest of the nearest `quorum`, this node included. Cheats can't
    /// lengthen it while an honest quorum is near. With no quorum, no timeout would help.
    pub fn to_quorum(&self, quorum: usize, now: SystemTime) -> Duration {
        let recent = self.0.values().filter(|(heard, _)| now < *heard + REMEMBERED);
        let mut trips = Vec::from_iter(recent.map(|(_, took)| *took).chain([Duration::ZERO]));
        trips.sort_unstable();
        trips.get(quorum - 1).copied().unwrap_or_default()
    }
}

/// What [`measure_round_trips`] reports.
pub(crate) enum Sounding {
    /// Every peer has been called.
    Called,
    /// `peer` has answered, which `took` so long, and a quorum is now `round_trip` away.
    Echo { peer: Seat, took: Duration, round_trip: Duration },
}

/// Calls and answers until the links close.
pub(crate) async fn measure_round_trips(
    clock: impl Clock,
    (outbox, mut inbox): (Outbox, Inbox),
    quorum: usize,
    is_calm: impl Fn() -> bool,
    mut report: impl FnMut(Sounding),
) {
    let (started, mut echoes) = (clock.current(), Echoes::default());
    let age = |now: SystemTime| now.duration_since(started).unwrap_or_default();
    let message = |kind: u8, stamp: [u8; 8]| [&[kind], &stamp[..]].concat().into();
    let (mut call_at, mut rests_until) = (started, started);
    loop {
        tokio::select! {
                    biased;
                    () = clock.sleep_until(call_at) => {
                        let now = clock.current();
                        if now >= rests_until || !is_calm() {
                            outbox.broadcast(message(CALL, (age(now).as_millis() as u64).to_le_bytes()));
                            rests_until = now + CALM_GAP;
                            report(Sounding::Called);
                        }
                        call_at = now + Timing::RETRY;
                    }
                    heard = inbox.next() => {
                        let Some((peer, bytes)) = heard else { return };
                        let Some((kind, stamp)) = bytes.split_first() else { continue };
                        let Ok(stamp) = <[u8; 8]>::try_from(stamp) else { continue };
                        if *kind == CALL {
                            outbox.send(peer, message(ECHO, stamp));
                            continue;
                        }
                        let (now, sent) = (clock.current(), Duration::from_millis(u64::from_le_bytes(stamp)));
                        let took = age(now).saturating_sub(sent);
        echoes.hear(peer, took, now);
                        report(Sounding::Echo { peer, took, round_trip: echoes.to_quorum(quorum, now) });
                    }
                }
    }
}
