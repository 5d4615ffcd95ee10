//! A thread that holds packets until their time, and then hands them to the kernel.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::counts::PacketCounts;
use super::device::Device;

/// While packets are in flight the thread wakes this often, and not for each one that comes.
const TICK: Duration = Duration::from_micros(250);
const LATE: Duration = Duration::from_millis(5);

/// Dropping it ends the thread. TCP's windows bound the packets in flight.
pub(super) struct DelayLine(mpsc::Sender<(Instant, Vec<u8>)>);

impl DelayLine {
    pub fn start(sink: Arc<Device>, counts: Arc<Mutex<PacketCounts>>) -> Self {
        let (sender, coming) = mpsc::channel();
        let thread = std::thread::Builder::new().name("trunk-out".into());
        thread.spawn(move || deliver(&coming, &sink, &counts)).expect("can't start a thread");
        Self(sender)
    }

    pub fn push(&self, due: Instant, packet: Vec<u8>) {
        let _ends_with_the_device = self.0.send((due, packet));
    }
}

fn deliver(
    coming: &mpsc::Receiver<(Instant, Vec<u8>)>,
    sink: &Device,
    counts: &Mutex<PacketCounts>,
) -> Option<()> {
    // A `slow` fault delays only some routes, so packets can pass each other. Ties keep their order.
    let (mut in_flight, mut serials) = (BinaryHeap::new(), 0_u64..);
    loop {
        let awaited = if in_flight.is_empty() { Some(coming.recv().ok()?) } else { None };
        let new = awaited.into_iter().chain(coming.try_iter()).zip(&mut serials);
        in_flight.extend(new.map(|((due, packet), serial)| Reverse((due, serial, packet))));
        while let Some(Reverse((due, ..))) = in_flight.peek() {
            let Some(overdue) = Instant::now().checked_duration_since(*due) else {
                std::thread::sleep(TICK);
                break;
            };
            if overdue > LATE {
                counts.lock().late += 1;
            }
            let Reverse((.., packet)) = in_flight.pop()?;
            sink.deliver(&packet).ok()?;
        }
    }
}
