//! Checks promise 5, and all else that clients were told, by comparing every answer with Quay's one
//! history.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context as _, ensure};
use quay_state::bridge::{BridgeAction, BridgeRefusal, WithdrawalId};
use quay_state::{Action, Outcome, QuayHeight, Refusal, Rejection};

use super::archive::Rebuilt;
use super::rows::check_row;
use super::snapshots::{Closing, Snapshot};
use crate::books::{Books, Landed, Verdict};
use crate::findings::{Promise, Violations};
use crate::record::{self, Answer, Entry, Proof, Read, Submission};
use crate::rows::Row;

/// A withdrawal that an honest user asked for.
#[derive(Debug, Clone, Copy)]
pub struct Crossing {
    pub due_ms: u64,
    /// Nothing, if it was neither turned away nor put in a block.
    pub verdict: Option<Verdict>,
}

/// What the report needs of the answers. All of it is of honest traffic.
#[derive(Default)]
pub struct Answers {
    pub confirm_waits_ms: Vec<f64>,
    /// Until each request was confirmed or rejected. For one that expired, it runs from its expiry.
    pub verdict_waits_ms: Vec<f64>,
    pub expired: usize,
    pub read_waits_ms: Vec<f64>,
    /// From when each request was due to when its block was confirmed.
    pub waiting_ms: Vec<(u64, u64)>,
    pub refused: usize,
    pub withdrawals: Vec<Crossing>,
    pub reclaims_due_ms: HashMap<WithdrawalId, u64>,
    pub closing: Closing,
    /// The block of the newest confirmed request.
    newest_request: QuayHeight,
    /// When the client had each answer, and that answer's block.
    seen: Vec<(u64, QuayHeight)>,
    /// When each read was sent, and the block that answered it.
    reads: Vec<(u64, QuayHeight)>,
}

impl Answers {
    pub fn check(folder: &Path, books: &Books, found: &mut Violations) -> anyhow::Result<Self> {
        let (mut answers, mut snapshot, mut closing) = (Self::default(), None, None);
        let (is_forked, mut archive) = (books.notes.is_forked, Rebuilt::default());
        for entry in record::entries(folder)? {
            match entry? {
                Entry::Submission(sent) => answers.add_submission(books, &sent, found)?,
                Entry::Read(read) => answers.add_read(books, &read, found)?,
                Entry::Fork(text) => {
                    found.add(Promise::Final, format!("a client saw a fork: {text}"))
                }
                Entry::Snapshot(head) => {
                    head.verify(&books.succession).context("a snapshot isn't certified")?;
                    let proof = Proof { height: head.header.height, header: head.header.digest() };
                    let is_judged = is_in_history(books, proof, found)? || !is_forked;
                    snapshot = is_judged.then(|| Snapshot::new(books, head.header));
                }
                Entry::SnapshotChunk(_) if is_forked && snapshot.is_none() => {}
                Entry::SnapshotChunk(chunk) => {
                    let open = snapshot.as_mut().context("the record has part of no snapshot")?;
                    chunk.entries.iter().try_for_each(|entry| open.add(entry))?;
                    if let Some(whole) = snapshot.take_if(|_| chunk.last) {
                        closing = Some(whole.finish(&mut archive, found)?);
                    }
                }
                Entry::Finished(leaves) => {
                    leaves.iter().try_for_each(|leaf| archive.add(books, leaf, found))?;
                }
                _ => {}
            }
        }
        // A fork is a verdict already, and leaves no one last state to copy.
        let closing = closing.or_else(|| is_forked.then(Closing::default));
        answers.closing = closing.context("the record has no whole snapshot of Quay")?;
        ensure!(
            is_forked || answers.newest_request <= answers.closing.height,
            "the record's last snapshot is older than its last confirmed request"
        );
        archive.finish().or_else(|error| if is_forked { Ok(()) } else { Err(error) })?;
        answers.check_freshness(found);
        Ok(answers)
    }

    fn add_submission(
        &mut self,
        books: &Books,
        sent: &Submission,
        found: &mut Violations,
    ) -> anyhow::Result<()> {
        let id = sent.request.id();
        let landed = books.requests.get(&id).copied();
        if let Answer::Confirmed { outcome, height, proof } = &sent.answer {
            self.seen.push((sent.ended_ms, *height));
            self.newest_request = self.newest_request.max(*height);
            if is_in_history(books, *proof, found)?
                && let Err(what) = check_outcome(landed, *height, outcome)
            {
                let text = format!("request {id} was confirmed in Quay block {height}, but {what}");
                found.add(Promise::Final, text);
            }
        }
        if let (Answer::Rejected(Rejection::Expired { .. }), Some(_)) = (&sent.answer, landed) {
            found.add(Promise::Final, format!("request {id} landed, but was proven never to have"));
        }
        if !sent.hostile {
            self.count_honest(books, sent, landed);
        }
        Ok(())
    }

    fn count_honest(&mut self, books: &Books, sent: &Submission, landed: Option<Landed>) {
        let wait_ms = books.notes.pauses.running_ms(sent.due_ms, sent.ended_ms) as f64;
        self.verdict_waits_ms.push(match &sent.answer {
            Answer::Rejected(Rejection::Expired { expiry_s }) => {
                self.expired += 1;
                books.notes.pauses.running_ms(expiry_s.time_ms().min(sent.ended_ms), sent.ended_ms)
                    as f64
            }
            Answer::Confirmed { .. } | Answer::Rejected(_) => wait_ms,
            Answer::Failed(_) => f64::INFINITY,
        });
        match &sent.answer {
            Answer::Confirmed { outcome, .. } => {
                self.confirm_waits_ms.push(wait_ms);
                self.refused += usize::from(!outcome.is_accepted());
            }
            // Its sender waited for as long as it could, and got nothing.
            Answer::Rejected(Rejection::Expired { .. }) => {
                self.confirm_waits_ms.push(f64::INFINITY)
            }
            Answer::Rejected(reason) => {
                // Asking again for what is already so, such as an open address, loses nothing.
                let done = Rejection::WouldBeRefused(Refusal::Bridge(BridgeRefusal::AlreadyDone));
                self.refused += usize::from(*reason != done && landed.is_none());
            }
            Answer::Failed(_) => self.confirm_waits_ms.push(f64::INFINITY),
        }
        let is_rejected = matches!(&sent.answer, Answer::Rejected(why) if !matches!(why, Rejection::Expired { .. }));
        if !is_rejected {
            let landed_ms = landed.map_or(u64::MAX, |it| books.notes.confirmed_ms(it.at));
            self.waiting_ms.push((sent.due_ms, landed_ms.min(sent.ended_ms)));
        }
        match *sent.request.action.plain() {
            Action::Bridge(
                BridgeAction::Withdraw { .. } | BridgeAction::WithdrawWithoutDeadline { .. },
            ) => {
                let verdict =
                    landed.map(|it| it.verdict).or(is_rejected.then_some(Verdict::Refused));
                self.withdrawals.push(Crossing { due_ms: sent.due_ms, verdict });
            }
            Action::Bridge(BridgeAction::Reclaim { withdrawal, .. }) => {
                let first_ms = self.reclaims_due_ms.entry(withdrawal).or_insert(sent.due_ms);
                *first_ms = sent.due_ms.min(*first_ms);
            }
            _ => {}
        }
    }

    fn add_read(
        &mut self,
        books: &Books,
        read: &Read,
        found: &mut Violations,
    ) -> anyhow::Result<()> {
        let wait_ms = |due_ms| match read.answer {
            Some(_) => books.notes.pauses.running_ms(due_ms, read.ended_ms) as f64,
            None => f64::INFINITY,
        };
        self.read_waits_ms.extend(read.due_ms.map(wait_ms));
        let Some((proof, values)) = &read.answer else { return Ok(()) };
        self.reads.push((read.sent_ms, proof.height));
        self.seen.push((read.ended_ms, proof.height));
        if is_in_history(books, *proof, found)? {
            for (key, value) in read.keys.iter().zip(values) {
                check_row(books, proof.height, &Row::decode(key, value.as_deref())?, found);
            }
        }
        Ok(())
    }

    /// A read must be as new as every answer that the client had before sending it.
    fn check_freshness(&mut self, found: &mut Violations) {
        let mut floors = std::mem::take(&mut self.seen);
        floors.sort_unstable();
        (1..floors.len()).for_each(|nth| floors[nth].1 = floors[nth].1.max(floors[nth - 1].1));
        for (sent_ms, height) in std::mem::take(&mut self.reads) {
            let earlier = &floors[..floors.partition_point(|(at_ms, _)| *at_ms < sent_ms)];
            if let Some((_, floor)) = earlier.last().filter(|(_, floor)| *floor > height) {
                let text =
                    format!("a client that had seen Quay block {floor} then read block {height}");
                found.add(Promise::Final, text);
            }
        }
    }
}

fn is_in_history(books: &Books, proof: Proof, found: &mut Violations) -> anyhow::Result<bool> {
    let is_in = match books.page(proof.height) {
        Err(_) if books.notes.is_forked => return Ok(false),
        page => page?.digest == proof.header,
    };
    if !is_in {
        let text =
            format!("a client was shown a Quay block {} that was then replaced", proof.height);
        found.add(Promise::Final, text);
    }
    Ok(is_in)
}

fn check_outcome(
    landed: Option<Landed>,
    height: QuayHeight,
    outcome: &Outcome,
) -> Result<(), String> {
    let Landed { at, verdict } = landed.ok_or("no block holds it")?;
    let is_same = match (verdict, outcome) {
        (Verdict::Unjudged, _) => return (at <= height).then_some(()).ok_or(format!("is in {at}")),
        (Verdict::Transferred, Outcome::Accepted { .. }) => true,
        (Verdict::Escrowed { first, .. }, Outcome::Accepted { number }) => *number == Some(first.0),
        (verdict, outcome) => verdict == Verdict::Refused && !outcome.is_accepted(),
    };
    if at != height {
        Err(format!("is in {at}"))
    } else if !is_same {
        Err(format!("as {outcome:?}, where the requests before it give {verdict:?}"))
    } else {
        Ok(())
    }
}
