//! Asking peers how far the network has come, and answering them.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::sync::Arc;

use bytes::BufMut;
use commonware_codec::{Buf, Decode, Encode, EncodeSize, Error, Read, ReadExt, Write};
use commonware_consensus::Epochable;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_parallel::Sequential;
use commonware_runtime::{Clock, IoBuf};
use parking_lot::Mutex;
use rand_core::CryptoRng;
use tokio::sync::mpsc;

use super::RejoinStanding;
use crate::{Certificate, Committee, Scheme, Timing};

/// A finalization, and the certificate that led into the current view.
const CERTIFICATES_MAX: usize = 2;

/// A question, or with certificates its answer.
#[derive(Clone, Debug)]
pub struct Message {
    /// Drawn on each start, so that an answer given to an earlier run is not counted.
    pub nonce: [u8; 16],
    /// The newest that the answering peer holds.
    pub certificates: Option<Vec<Certificate>>,
}

impl Write for Message {
    fn write(&self, buffer: &mut impl BufMut) {
        self.nonce.write(buffer);
        self.certificates.write(buffer);
    }
}

impl EncodeSize for Message {
    fn encode_size(&self) -> usize {
        self.nonce.encode_size() + self.certificates.encode_size()
    }
}

impl Read for Message {
    /// The number of sequencers.
    type Cfg = usize;

    fn read_cfg(buffer: &mut impl Buf, sequencers: &usize) -> Result<Self, Error> {
        let nonce = <[u8; 16]>::read(buffer)?;
        let certificates = Option::read_cfg(buffer, &((..=CERTIFICATES_MAX).into(), *sequencers))?;
        Ok(Self { nonce, certificates })
    }
}

/// This node's end of the rejoin channel.
pub(crate) struct Exchange<S, R> {
    pub committee: Committee,
    pub own: Arc<Mutex<RejoinStanding>>,
    pub sender: S,
    pub receiver: R,
}

impl<S: Sender<PublicKey = PublicKey>, R: Receiver<PublicKey = PublicKey>> Exchange<S, R> {
    /// Asks peers for their newest certificates until a quorum less one have answered, and returns
    /// the furthest standing among theirs and this node's. It answers others meanwhile, as they may
    /// all have started together. `None` if the links close.
    pub async fn ask(&mut self, context: &mut (impl Clock + CryptoRng)) -> Option<RejoinStanding> {
        let mut nonce = [0; 16];
        context.fill_bytes(&mut nonce);
        let question = Message { nonce, certificates: None }.encode();
        let scheme = Scheme::verifier(&self.committee);
        let mut best = self.own.lock().clone();
        let mut answered = BTreeSet::new();
        let mut ask_at = context.current();
        while answered.len() + 1 < self.committee.quorum() {
            let (peer, answer) = tokio::select! {
                biased;
                () = context.sleep_until(ask_at) => {
                    self.sender.send(Recipients::All, question.clone(), true);
                    ask_at = context.current() + Timing::RETRY;
                    continue;
                }
                answer = self.next_answer() => answer?,
            };
            let is_seated = self.committee.seat(&peer).is_some();
            if !is_seated || answer.nonce != nonce || answered.contains(&peer) {
                continue;
            }
            let certificates = answer.certificates.unwrap_or_default();
            let is_valid = |certificate: &Certificate| {
                certificate.epoch().get() == self.committee.epoch()
                    && certificate.verify(context, &scheme, &Sequential)
            };
            if certificates.iter().all(is_valid) {
                certificates.into_iter().for_each(|certificate| best.learn(certificate));
                answered.insert(peer);
            }
        }
        Some(best)
    }

    /// Answers questions until the links close.
    pub async fn serve(mut self) {
        while self.next_answer().await.is_some() {}
    }

    async fn next_answer(&mut self) -> Option<(PublicKey, Message)> {
        loop {
            let (peer, bytes) = self.receiver.recv().await.ok()?;
            match Message::decode_cfg(bytes, &self.committee.seats().len()) {
                Ok(Message { nonce, certificates: None }) => {
                    let certificates = Some(self.own.lock().certificates());
                    let answer = Message { nonce, certificates }.encode();
                    self.sender.send(Recipients::One(peer), answer, true);
                }
                Ok(answer) => return Some((peer, answer)),
                Err(error) => tracing::debug!(%peer, %error, "a malformed rejoin message"),
            }
        }
    }
}

/// The engine's certificate channel, which first yields what the peers' answers held, and what
/// witnesses show. In a halted network nobody else may send them again.
#[derive(Debug)]
pub(crate) struct Primed<R> {
    pub me: PublicKey,
    pub first: mpsc::UnboundedReceiver<Certificate>,
    pub rest: R,
}

impl<R: Receiver<PublicKey = PublicKey>> Receiver for Primed<R> {
    type Error = R::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<(PublicKey, IoBuf), R::Error> {
        tokio::select! {
            biased;
            Some(held) = self.first.recv() => Ok((self.me.clone(), held.encode().into())),
            message = self.rest.recv() => message,
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.rest.capacity()
    }
}
