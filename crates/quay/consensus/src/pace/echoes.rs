//! How far away a quorum is, measured by asking every peer to send a message back.
//!
//! A view that times out can't tell a dead leader from a slow link, so timeouts that only double
//! lose several views before they fit. An echo tells them apart in one round trip. The same channel
//! carries the [words](Word) about resting, and each call carries its sender's count of leaders' strikes.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use commonware_consensus::types::View;
use commonware_runtime::Clock;
use futures::StreamExt;

use super::{Rest, Word};
use crate::{Inbox, Outbox, Seat, Timing};

const CALL: u8 = 0;
const ECHO: u8 = 1;
const RESTING: u8 = 2;
const WAKE: u8 = 3;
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

    /// No call has gone out for this long, so the lack of echoes says nothing.
    fn excuse(&mut self, pause: Duration) {
        self.0.values_mut().for_each(|(heard, _)| *heard += pause);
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
pub(crate) enum Sounding<'a> {
    /// Every peer has been called.
    Called,
    /// `peer` has answered, which `took` so long, and a quorum is now `round_trip` away.
    Echo { peer: Seat, took: Duration, round_trip: Duration },
    /// `peer` counts these strikes, by seat.
    Strikes { peer: Seat, counts: &'a [u8] },
    /// A word from `peer`, or with `None` from this node.
    Word { peer: Option<Seat>, word: Word },
}

/// What decides whether a call goes out, and what it says.
pub(crate) struct Outlook {
    /// Whether views are on time.
    pub is_calm: bool,
    /// This node's count of each seat's strikes.
    pub strikes: Vec<u8>,
}

/// Calls and answers until the links close.
pub(crate) async fn measure_round_trips(
    clock: impl Clock,
    (outbox, mut inbox): (Outbox, Inbox),
    (quorum, rest): (usize, Rest),
    look_around: impl Fn() -> Outlook,
    mut report: impl FnMut(Sounding),
) {
    let (started, mut echoes) = (clock.current(), Echoes::default());
    let age = |now: SystemTime| now.duration_since(started).unwrap_or_default();
    let message = |kind: u8, number: u64| [&[kind], &number.to_le_bytes()[..]].concat();
    let say = |word: Word| {
        outbox.broadcast(
            match word {
                Word::Resting(view) => message(RESTING, view.get()),
                Word::Wake => message(WAKE, 0),
            }
            .into(),
        );
        Sounding::Word { peer: None, word }
    };
    let (mut call_at, mut calm_until, mut told) = (started, started, Vec::new());
    loop {
        let heard = tokio::select! {
            biased;
            () = clock.sleep_until(call_at) => {
                let now = clock.current();
                let Outlook { is_calm, strikes } = look_around();
                if now >= calm_until || !is_calm || strikes != told {
                    let call = message(CALL, age(now).as_millis() as u64);
                    outbox.broadcast([&call[..], &strikes].concat().into());
                    (calm_until, told) = (now + CALM_GAP, strikes);
                    report(Sounding::Called);
                } else {
                    echoes.excuse(Timing::RETRY);
                }
                rest.take_wake().into_iter().for_each(|word| report(say(word)));
                call_at = now + Timing::RETRY;
                continue;
            }
            word = rest.announced() => {
                report(say(word));
                continue;
            }
            heard = inbox.next() => heard,
        };
        let Some((peer, bytes)) = heard else { return };
        let Some((kind, body)) = bytes.split_first() else { continue };
        let Some((number, counts)) = body.split_first_chunk() else { continue };
        let number = u64::from_le_bytes(*number);
        let from_peer = |word| Sounding::Word { peer: Some(peer), word };
        match *kind {
            CALL => {
                outbox.send(peer, message(ECHO, number).into());
                report(Sounding::Strikes { peer, counts });
            }
            RESTING => report(from_peer(Word::Resting(View::new(number)))),
            WAKE => report(from_peer(Word::Wake)),
            _ => {
                let now = clock.current();
                let took = age(now).saturating_sub(Duration::from_millis(number));
                echoes.hear(peer, took, now);
                report(Sounding::Echo { peer, took, round_trip: echoes.to_quorum(quorum, now) });
            }
        }
    }
}
