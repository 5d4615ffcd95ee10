//! Fuzzes the blocks, proofs and snapshots that Quay's nodes and clients take from each other.
//! Whatever passes a check must be true.

use bytes::Bytes;
use commonware_codec::{Decode, Encode};
use quay_client::wire::{SnapshotPart, SubmitNews};
use quay_proof::ProvenRead;
use quay_state::{Block, QuayHeight, Request, codec};
use replica::Restore;
use sequencer::blocks;

use crate::{Target, chain::Chain};

/// A leader's proposal, and a certified run as a follower gets it.
pub fn blocks() -> Target {
    let chain = Chain::new();
    Box::new(move |tape| {
        let (replica, truth) = (&chain.replica, &chain.next);
        if tape.one_in(2) {
            let run = tape.mangled(truth).filter(|run| run.verify(replica.network()).is_ok());
            assert!(run.is_none_or(|run| run.blocks == truth.blocks), "a forged run");
        } else if let Some(mut block) = tape.mangled::<Block>(&truth.blocks[0]) {
            block.header.body = block.body.digest();
            let is_signed = quay_state::all_signed(replica.network().id, &block.body.requests);
            let executed = replica.execute(&replica.head().executed, block, |_| false);
            assert!(is_signed || executed.is_err(), "a forged request");
        }
    })
}

/// Proven reads and outcomes, as a client decodes and checks them.
pub fn answers() -> Target {
    let Chain { replica, keys, requests, .. } = Chain::new();
    let (network, read) = (replica.network().clone(), replica.read(&keys).unwrap());
    let rows = read.verify(&network, &keys).unwrap();
    let proven = replica.outcomes(&[requests[0].id()]).unwrap().remove(0);
    let (_, outcomes) = proven.verify(&network).unwrap();
    let news = SubmitNews::Confirmed(Box::new(proven));
    Box::new(move |tape| {
        if tape.one_in(2) {
            let read = tape.mangled::<ProvenRead>(&read);
            let shown = read.and_then(|read| read.verify(&network, &keys).ok());
            assert!(shown.is_none_or(|shown| shown == rows), "a forged row");
        } else if let Some(SubmitNews::Confirmed(proven)) = tape.mangled(&news)
            && let Ok((_, shown)) = proven.verify(&network)
        {
            assert!(shown.iter().all(|it| outcomes.contains(it)), "a forged outcome");
        }
    })
}

/// Both ends of a state sync.
pub fn snapshots() -> Target {
    let chain = Chain::new();
    let head = chain.replica.snapshot().unwrap();
    let piece = chain.replica.snapshot_piece(head.header.height, Default::default()).unwrap();
    let parts = (SnapshotPart::Head(Box::new(head.clone())), piece.clone());
    Box::new(move |tape| {
        let (replica, entry) = (&chain.replica, tape.pick(&piece.entries));
        match tape.below(4) {
            0 => {
                let height = QuayHeight(tape.number(head.header.height.0));
                let path = quay_proof::Leaf::path_of(&tape.bytes(&entry.key)).0;
                drop(replica.snapshot_piece(
                    height,
                    quay_state::Subtrie::above(path, tape.number(3) as u8),
                ));
            }
            1 => {
                let Some((SnapshotPart::Head(head), copy)) = tape.mangled(&parts) else {
                    return;
                };
                let Ok(mut restore) = Restore::new(replica.network(), *head) else { return };
                let is_true = copy.entries.len() == piece.entries.len()
                    && piece.entries.iter().all(|entry| copy.entries.contains(entry));
                assert!(
                    restore.add(copy).is_err() || restore.finish().is_err() || is_true,
                    "a forged state"
                );
            }
            _ => {
                let (key, value) =
                    (&tape.pick(&[entry, &piece.entries[0]]).key, tape.bytes(&entry.value));
                drop(quay_state::State::default().restore_entry(&tape.bytes(key), &value));
            }
        }
    })
}

/// The messages between sequencers that our code decodes. The engine's library decodes the votes.
pub fn peer_messages() -> Target {
    let chain = Chain::new();
    let block = blocks::encode(&chain.next.blocks[0]);
    let (framed, forwarded) = (block.encode(), codec::encode(&chain.requests));
    let question = consensus::rejoin::Message {
        nonce: [7; 16],
        certificates: None,
        is_intact: true,
        wants_blocks: false,
    }
    .encode();
    // One finalization in view 2, by three of four signers.
    let certificate = [&[1, 1, 2, 0, 2, 1][..], &[9; 32], &4_u64.to_be_bytes(), &[7, 3], &[8; 192]];
    let answer = [&question[..16], &certificate.concat(), &[1, 0]].concat();
    consensus::rejoin::Message::decode_cfg(Bytes::from(answer.clone()), &4).unwrap();
    Box::new(move |tape| match tape.below(3) {
        0 => {
            let bytes = Bytes::from(tape.bytes(&framed));
            if let Ok(copy) = consensus::Block::decode_cfg(bytes, &blocks::FORMAT) {
                drop(blocks::try_decode(&copy));
                assert!(copy.id != block.id || copy.bytes == block.bytes, "two blocks, one digest");
            }
        }
        1 => {
            let requests: Vec<Request> = codec::decode(&tape.bytes(&forwarded)).unwrap_or_default();
            let head = chain.replica.head();
            let verdicts = replica::check_signatures(chain.replica.network().id, &requests);
            for (request, is_signed) in requests.iter().zip(verdicts) {
                assert_eq!(is_signed, chain.requests.contains(request));
                drop(head.state().screen(request));
            }
        }
        _ => {
            let valid = *tape.pick(&[&answer[..], &question]);
            drop(consensus::rejoin::Message::decode_cfg(Bytes::from(tape.bytes(valid)), &4));
        }
    })
}
