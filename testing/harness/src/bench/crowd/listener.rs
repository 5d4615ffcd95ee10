//! One wallet of the crowd. It keeps the times of `clients/typescript/src/listening.ts`.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use quay_state::AccountAddress;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::news::{Certificates, Heard};

/// A relay that shows no newer block for this long is left.
const QUIET: Duration = Duration::from_secs(45);
/// So is one that takes this long to answer.
const OPENING_MAX: Duration = Duration::from_secs(10);
/// A stream is opened anew this often, and the web wallet then reads its account again.
const RENEWAL: Duration = Duration::from_secs(300);
/// The pause before another try is random, up to this. That doubles with each failure.
const FIRST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
/// The first of the wallets' own addresses.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 1, 1);

/// What all the wallets share.
pub(super) struct Surroundings {
    pub relays: Vec<SocketAddr>,
    pub certificates: Certificates,
    pub http: reqwest::Client,
}

pub(super) struct Listener {
    pub number: u32,
    pub account: AccountAddress,
    /// Its Keelchain scripts, as the stream takes them.
    pub scripts: String,
    pub heard: Mutex<Heard>,
}

/// What a wallet takes from one stream to the next.
struct Place {
    cursor: Option<String>,
    alone_since: Instant,
}

impl Listener {
    pub async fn listen(self: Arc<Self>, around: Arc<Surroundings>) {
        let mut place = Place { cursor: None, alone_since: Instant::now() };
        let mut relays = around.relays.iter().copied().cycle().peekable();
        // Real wallets were not all opened at one moment.
        let (mut renewal, mut pause) = (RENEWAL.mul_f64(rand::random()), FIRST_PAUSE);
        while let Some(&relay) = relays.peek() {
            let ending = self.hear(relay, &around, &mut place, Instant::now() + renewal).await;
            if std::mem::take(&mut self.heard.lock().await.is_caught_up) {
                (place.alone_since, pause) = (Instant::now(), FIRST_PAUSE);
            }
            if ending.is_ok() {
                renewal = RENEWAL;
                tokio::spawn(read_again(around.http.clone(), relay, self.account));
            } else {
                relays.next();
                sleep(pause.mul_f64(rand::random())).await;
                pause = LONGEST_PAUSE.min(2 * pause);
            }
        }
    }

    /// Listens until the stream fails, or is due for renewal.
    async fn hear(
        &self,
        relay: SocketAddr,
        around: &Surroundings,
        place: &mut Place,
        renewal: Instant,
    ) -> anyhow::Result<()> {
        let mut stream = timeout(OPENING_MAX, self.open(relay, place)).await??;
        let (mut quiet_at, mut is_due) = (Instant::now() + QUIET, false);
        while !is_due {
            let [name, data, id] = timeout_at(quiet_at, next_event(&mut stream)).await??;
            let mut heard = self.heard.lock().await;
            let height = heard.height;
            (heard.events, heard.bytes) = (heard.events + 1, heard.bytes + data.len() as u64);
            let taken = heard.take((&name, &data), self.account.id(), &around.certificates);
            if let Err(error) = Box::pin(taken).await {
                heard.wrong += 1;
                eprintln!("{} got a wrong `{name}`: {error:#}", self.account);
            }
            if heard.height > height {
                quiet_at = Instant::now() + QUIET;
            }
            if name == "head" && !std::mem::replace(&mut heard.is_caught_up, true) {
                heard.catch_ups_ms.push(place.alone_since.elapsed().as_millis() as u64);
            }
            if !id.is_empty() {
                place.cursor = Some(id);
            }
            is_due = name == "head" && Instant::now() >= renewal;
        }
        Ok(())
    }

    /// It speaks HTTP/1.0, whose answers need no decoding. A library's client for each address would
    /// cost the crowd more than it costs the relay.
    async fn open(&self, relay: SocketAddr, place: &Place) -> anyhow::Result<BufReader<TcpStream>> {
        let socket = TcpSocket::new_v4()?;
        if relay.ip().is_loopback() {
            socket.bind((Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + self.number), 0).into())?;
        }
        let mut stream = BufReader::new(socket.connect(relay).await?);
        let cursor = place.cursor.as_ref().map(|it| format!("&cursor={it}")).unwrap_or_default();
        let query = format!(
            "scripts={}&min_height={}{cursor}",
            self.scripts,
            self.heard.lock().await.height
        );
        let call = format!("GET /v1/wallets/{}/updates?{query} HTTP/1.0\r\n\r\n", self.account);
        stream.write_all(call.as_bytes()).await?;
        let status = next_line(&mut stream).await?;
        ensure!(status.ends_with(" 200 OK"), "{status}");
        while !next_line(&mut stream).await?.is_empty() {}
        Ok(stream)
    }
}

/// The reads with which the web wallet makes sure that no news was kept from it. They are only load.
async fn read_again(
    http: reqwest::Client,
    relay: SocketAddr,
    account: AccountAddress,
) -> Option<()> {
    let list = |kind| format!("bridge/accounts/{account}/{kind}?limit=20&proof=true");
    for path in [format!("accounts/{account}"), list("deposits"), list("withdrawals")] {
        http.get(format!("http://{relay}/v1/{path}")).send().await.ok()?.bytes().await.ok()?;
    }
    Some(())
}

/// An event's name, data and id.
async fn next_event(stream: &mut BufReader<TcpStream>) -> anyhow::Result<[String; 3]> {
    let mut fields = <[String; 3]>::default();
    while let Some((field, value)) = next_line(stream).await?.split_once(": ") {
        if let Some(nth) = ["event", "data", "id"].iter().position(|it| *it == field) {
            value.clone_into(&mut fields[nth]);
        }
    }
    Ok(fields)
}

async fn next_line(stream: &mut BufReader<TcpStream>) -> anyhow::Result<String> {
    let mut line = String::new();
    stream.read_line(&mut line).await?;
    ensure!(line.ends_with('\n'), "the relay hung up");
    line.truncate(line.trim_end().len());
    Ok(line)
}
