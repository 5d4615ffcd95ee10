use std::net::TcpListener;

use ::tokio::time::{sleep, timeout};
use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use commonware_cryptography::ed25519::PrivateKey;
use futures::StreamExt;

use super::*;
use crate::rejoin::Memory;
use crate::{BlockFormat, Channel, Epochs, QuayBlockId, Timing};

const GENESIS: QuayBlockId =
    QuayBlockId { height: 0, parent: [0; 32], digest: [1; 32], ends_epoch: false };
const READER: Seat = Seat(0);
/// Slow enough for every channel's rate limit.
const MESSAGE_GAP: Duration = Duration::from_millis(20);

fn config(seat: usize) -> Config {
    let seeds = [[1; 32], [2; 32], [3; 32]];
    let keys = seeds.map(|seed: [u8; 32]| {
        PrivateKey::decode(seed.encode()).unwrap().public_key().as_ref().try_into().unwrap()
    });
    let epochs = Epochs::new(Committee::new(b"links", &keys).unwrap());
    Config {
        member: epochs.member(seeds[seat]).unwrap(),
        epochs: epochs.clone(),
        timing: Timing::new(Duration::from_secs(1)),
        format: BlockFormat { identify: |_| Some(GENESIS), bytes_max: 1 << 16 },
        genesis: Block { id: GENESIS, bytes: Bytes::new() },
        confirmed: None,
        disk: format!("seat-{seat}"),
        evidence: Vec::new(),
        witnesses: None,
        memory: Memory::new(true),
    }
}

/// Engines that are linked over loopback, and don't vote.
async fn linked(context: &Context) -> [Started; 3] {
    // A port of 127.0.0.1 could be another test's by the time that an engine binds it.
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let own = Ipv4Addr::new(127, high + 128, middle, low);
    let listeners = [(); 3].map(|()| TcpListener::bind((own, 0)).unwrap());
    let listens = listeners.map(|it| it.local_addr().unwrap());
    let peers = BTreeMap::from_iter((0..).map(Seat).zip(listens.map(PeerAddress::Ip)));
    let engine = async |seat: usize| {
        let addresses = Addresses { listen: listens[seat], peers: peers.clone() };
        start(context.child("engine").with_attribute("seat", seat), config(seat), addresses)
            .await
            .unwrap()
    };
    [engine(0).await, engine(1).await, engine(2).await]
}

/// Waits until all that `sender` has sent has crossed its link to the reader.
async fn flush(sender: &Started, reader: &mut Started, mark: &'static str) {
    let mut marks = (&mut reader.snapshots.1).filter(|(_, it)| std::future::ready(it == mark));
    while timeout(MESSAGE_GAP, marks.next()).await.is_err() {
        sender.snapshots.0.send(READER, mark.into());
    }
}

#[test]
fn a_peer_that_fills_a_channel_keeps_no_other_peers_message_out() {
    run(tempfile::tempdir().unwrap().path(), async |context| {
        let [mut reader, flooder, honest] = linked(&context).await;
        flush(&flooder, &mut reader, "the flooder is linked").await;
        flush(&honest, &mut reader, "the other is linked").await;
        let (waiting_max, _) = Channel::Requests.waiting_max();
        for _ in 0..4 * waiting_max {
            flooder.requests.0.send(READER, "junk".into());
            sleep(MESSAGE_GAP).await;
        }
        flush(&flooder, &mut reader, "flooded").await;
        honest.requests.0.send(READER, "request".into());
        flush(&honest, &mut reader, "asked").await;
        let first = (&mut reader.requests.1).take(waiting_max + 1);
        let is_read = first.any(|(_, it)| std::future::ready(it == "request")).await;
        assert!(is_read, "the request is lost or behind the whole flood");
    });
}

#[test]
fn damage_to_the_marks_of_an_archive_with_no_entries_is_named_before_the_engine_starts() {
    use commonware_runtime::{Blob, Storage};

    const MARKS: &str = "seat-0-cache-cache-0-certified-metadata";
    let folder = tempfile::tempdir().unwrap();
    run(folder.path(), async |context| {
        let (blob, _) = context.open(MARKS, &[7]).await.unwrap();
        blob.sync().await.unwrap();
        drop(blob);
        let file = folder.path().join(MARKS).join("07");
        let mut bytes = std::fs::read(&file).unwrap();
        bytes[0] ^= 1;
        std::fs::write(file, bytes).unwrap();
        let error =
            crate::torn::mend(context, folder.path(), &config(0)).await.unwrap_err().to_string();
        assert!(error.contains("corrupt") && error.contains(MARKS), "{error}");
    });
}
