//! Asking peers how far the network has come, and answering them.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;

use bytes::BufMut;
use commonware_codec::{Buf, Decode, Encode, EncodeSize, Error, Read, ReadExt, Write};
use commonware_consensus::Epochable;
use commonware_consensus::types::View;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_parallel::Sequential;
use commonware_runtime::{Clock, IoBuf};
use parking_lot::Mutex;
use rand_core::CryptoRng;
use tokio::sync::mpsc;

use super::{Guard, Haste, Memory, RejoinStanding};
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
    /// In an answer, whether the sender's [`Memory`] is intact. In a question it means nothing.
    pub is_intact: bool,
    /// Whether this is a request for blocks, from a sender that votes once some views have passed.
    pub wants_blocks: bool,
}

impl Message {
    fn question(nonce: [u8; 16], wants_blocks: bool) -> Self {
        Self { nonce, certificates: None, is_intact: false, wants_blocks }
    }
}

impl Write for Message {
    fn write(&self, buffer: &mut impl BufMut) {
        self.nonce.write(buffer);
        self.certificates.write(buffer);
        self.is_intact.write(buffer);
        self.wants_blocks.write(buffer);
    }
}

impl EncodeSize for Message {
    fn encode_size(&self) -> usize {
        let flags = self.is_intact.encode_size() + self.wants_blocks.encode_size();
        self.nonce.encode_size() + self.certificates.encode_size() + flags
    }
}

impl Read for Message {
    /// The number of sequencers.
    type Cfg = usize;

    fn read_cfg(buffer: &mut impl Buf, sequencers: &usize) -> Result<Self, Error> {
        let nonce = <[u8; 16]>::read(buffer)?;
        let certificates = Option::read_cfg(buffer, &((..=CERTIFICATES_MAX).into(), *sequencers))?;
        let (is_intact, wants_blocks) = (bool::read(buffer)?, bool::read(buffer)?);
        Ok(Self { nonce, certificates, is_intact, wants_blocks })
    }
}

/// What peers have answered since this node entered the epoch.
#[derive(Clone)]
pub(crate) struct Answers {
    nonce: [u8; 16],
    /// The furthest standing among theirs and this node's.
    pub best: RejoinStanding,
    /// Who has answered, and whether from an intact disk.
    peers: BTreeMap<PublicKey, bool>,
}

impl Answers {
    pub fn new(random: &mut impl CryptoRng, own: RejoinStanding) -> Self {
        let mut nonce = [0; 16];
        random.fill_bytes(&mut nonce);
        Self { nonce, best: own, peers: BTreeMap::new() }
    }

    /// Whether they make a quorum with this node.
    pub fn has_quorum(&self, committee: &Committee) -> bool {
        self.peers.len() + 1 >= committee.quorum()
    }

    /// Whether no confirmed block can lie beyond `best` just because disks were lost.
    pub fn makes_up_for(&self, memory: &Memory, committee: &Committee) -> bool {
        let intact = self.peers.values().filter(|is_intact| **is_intact).count();
        memory.is_intact() || intact >= committee.intact_peers_needed()
    }
}

/// This node's end of the rejoin channel.
pub(crate) struct Exchange<S, R> {
    pub committee: Committee,
    pub own: Arc<Mutex<RejoinStanding>>,
    pub memory: Memory,
    pub haste: Haste,
    pub sender: S,
    pub receiver: R,
}

impl<S: Sender<PublicKey = PublicKey>, R: Receiver<PublicKey = PublicKey>> Exchange<S, R> {
    /// Asks peers for their newest certificates until `answers` are enough. It answers others
    /// meanwhile, as they may all have started together. `None` if the links close.
    pub async fn ask(
        &mut self,
        context: &mut (impl Clock + CryptoRng),
        answers: &mut Answers,
        is_enough: impl Fn(&Answers) -> bool,
    ) -> Option<()> {
        let nonce = answers.nonce;
        let question = Message::question(nonce, false).encode();
        let scheme = Scheme::verifier(&self.committee);
        let mut ask_at = context.current();
        while !is_enough(answers) {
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
            if !is_seated
                || answer.nonce != nonce
                || answers.peers.get(&peer) >= Some(&answer.is_intact)
            {
                continue;
            }
            let certificates = answer.certificates.unwrap_or_default();
            let is_valid = |certificate: &Certificate| {
                certificate.epoch().get() == self.committee.epoch()
                    && certificate.verify(context, &scheme, &Sequential)
            };
            if certificates.iter().all(is_valid) {
                certificates.into_iter().for_each(|certificate| answers.best.learn(certificate));
                answers.peers.insert(peer, answer.is_intact);
            }
        }
        Some(())
    }

    /// Answers questions until the links close, and asks for blocks while `guard` waits for them.
    pub async fn serve(mut self, clock: &impl Clock, guard: Guard) {
        let mut look_at = clock.current();
        while !guard.may_endorse(self.view()) {
            tokio::select! {
                biased;
                () = clock.sleep_until(look_at) => {
                    if guard.awaits_views(self.view()) {
                        let request = Message::question([0; 16], true).encode();
                        self.sender.send(Recipients::All, request, true);
                    }
                    look_at = clock.current() + Timing::RETRY;
                }
                answer = self.next_answer() => if answer.is_none() { return },
            }
        }
        while self.next_answer().await.is_some() {}
    }

    fn view(&self) -> View {
        self.own.lock().view()
    }

    async fn next_answer(&mut self) -> Option<(PublicKey, Message)> {
        loop {
            let (peer, bytes) = self.receiver.recv().await.ok()?;
            match Message::decode_cfg(bytes, &self.committee.seats().len()) {
                Ok(Message { wants_blocks: true, .. }) => self.haste.request(self.view()),
                Ok(Message { nonce, certificates: None, .. }) => {
                    // Read first, so that it never vouches for certificates from before it was true.
                    let is_intact = self.memory.is_intact();
                    let certificates = Some(self.own.lock().certificates());
                    let answer = Message { nonce, certificates, is_intact, wants_blocks: false };
                    self.sender.send(Recipients::One(peer), answer.encode(), true);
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
