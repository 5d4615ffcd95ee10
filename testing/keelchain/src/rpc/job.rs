//! A JSON-RPC request that is being answered. Its calls run in order, as many at a time as fit in
//! one turn.

use super::{Port, controls, mempool, submit};
use super::{
    call::{Answer, Call, Code},
    reply::Reply,
    request::{Request, look_up, run_core, write_reply},
};
use crate::Ledger;
use crate::service::Service;
use bitcoin::Amount;
use std::sync::Arc;
use std::time::{Duration, Instant};

const MAX_REPLY_BYTES: usize = 128 << 20;
/// Neighbouring calls that write go together, up to this many. Their signatures share the cores, and
/// they take the ledger's lock once: on a busy machine each taking costs more than the writing.
const RUN_CALLS: usize = 128;
/// Large transactions have more signatures, so fewer make a run.
const RUN_BYTES: usize = 128 << 10;
/// About what a run's signatures cost. A turn of other calls ends with the one that passes it.
const TURN: Duration = Duration::from_millis(5);

pub(super) struct Job {
    service: Arc<Service>,
    port: Port,
    request: Request,
    answered: usize,
    reply: Reply,
}

impl Job {
    pub fn new(service: Arc<Service>, port: Port, request: Request) -> Self {
        let mut reply = Reply::default();
        reply.push(if request.is_batch { "[" } else { "" });
        Self { service, port, request, answered: 0, reply }
    }

    pub fn is_done(&self) -> bool {
        self.answered == self.request.calls.len()
    }

    pub fn into_reply(mut self) -> Reply {
        self.reply.push(if self.request.is_batch { "]" } else { "" });
        self.reply
    }

    /// Answers a [glance](Request::is_glance) on the calling thread, if that needs no wait for the
    /// ledger. Handing it to another thread and back costs more than answering it.
    pub fn try_glance(&mut self) {
        let service = self.service.clone();
        if self.request.is_glance()
            && let Some(ledger) = service.ledger.try_read()
        {
            self.answer_look_ups(&ledger);
        }
    }

    /// Returns what the turn added to the mempool's fees.
    pub fn take_turn(&mut self) -> Amount {
        let started = Instant::now();
        while !self.is_done() {
            let sends = self.run_of("sendrawtransaction");
            if !sends.is_empty() {
                let (answers, brought) = submit::send_all(&self.service, &sends);
                self.write(answers);
                return brought;
            }
            let payments = self.run_of("prioritisetransaction");
            if !payments.is_empty() {
                self.write(mempool::prioritise_all(&self.service, &payments));
            } else if self.next_look_up().is_some() {
                self.answer_look_ups(&self.service.clone().ledger.read());
            } else {
                self.write(vec![self.answer_next()]);
            }
            if started.elapsed() >= TURN {
                break;
            }
        }
        Amount::ZERO
    }

    /// The next calls, as far as they are of this method of Core's and fit a run.
    fn run_of(&self, method: &str) -> Vec<&Call> {
        let mut bytes = 0;
        let rest = self.request.calls[self.answered..].iter().map_while(|call| call.as_ref().ok());
        let alike = rest.take_while(|call| self.port == Port::Core && call.method == method);
        let fits = |call: &&Call| {
            let has_room = bytes < RUN_BYTES;
            bytes += call.bytes;
            has_room
        };
        alike.take(RUN_CALLS).take_while(fits).collect()
    }

    fn next_look_up(&self) -> Option<impl FnOnce(&Ledger) -> Answer> {
        let call = self.request.calls.get(self.answered)?.as_ref().ok()?;
        let is_allowed = self.port == Port::Core && self.reply.bytes() <= MAX_REPLY_BYTES;
        let answer = look_up(&call.method).filter(|_| is_allowed)?;
        let quirks = &self.service.quirks;
        Some(move |ledger: &Ledger| {
            let quirk = quirks.read().answer(ledger, call);
            quirk.unwrap_or_else(|| answer(ledger, call))
        })
    }

    /// The wait for the lock isn't counted, or others' writing would cut every turn to one call.
    fn answer_look_ups(&mut self, ledger: &Ledger) {
        let locked = Instant::now();
        while let Some(answer) = self.next_look_up().map(|look_up| look_up(ledger)) {
            self.write(vec![answer]);
            if locked.elapsed() >= TURN {
                break;
            }
        }
    }

    fn answer_next(&self) -> Answer {
        match &self.request.calls[self.answered] {
            Err(reason) => Err(Code::InvalidRequest.because(reason)),
            Ok(_) if self.reply.bytes() > MAX_REPLY_BYTES => {
                Err(Code::Miscellaneous.because("the reply is too large; ask for less"))
            }
            Ok(call) if self.port == Port::Controls => controls::run(&self.service, call),
            Ok(call) => run_core(&self.service, call),
        }
    }

    /// Answers the next calls.
    pub fn write(&mut self, answers: Vec<Answer>) {
        let unread = Call::default();
        for answer in answers {
            if self.answered > 0 {
                self.reply.push(",");
            }
            let call = self.request.calls[self.answered].as_ref().unwrap_or(&unread);
            write_reply(&mut self.reply, call, &answer);
            self.answered += 1;
        }
    }
}
