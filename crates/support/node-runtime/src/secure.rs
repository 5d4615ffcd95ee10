//! Serving `https://` and the members' channel.
//!
//! A node does this itself. Behind a proxy, its limiter would take all callers for one.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tls::member::{Keypair, XOnlyPublicKey};
use tokio::net::TcpStream;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::server::TlsStream;

use crate::{Alarm, Monitor};

/// What TLS adds to a connection's cost: a record as it comes in, its plain text, and one going out.
pub(crate) const TLS_BYTES: usize = 3 * RECORD_BYTES;
const RECORD_BYTES: usize = 16 << 10;
/// Every TLS connection starts with this byte, and no HTTP request does.
const HANDSHAKE: u8 = 0x16;
const REREAD_EVERY: Duration = Duration::from_secs(60);

/// The member that holds a key, as the [limiter](crate::Caller::vouch) knows it: its name and shares.
type Recognise = dyn Fn(XOnlyPublicKey) -> Option<(String, usize)> + Send + Sync;

/// The key that a caller proved on the members' channel. It is in each such call's extensions.
#[derive(Clone, Copy, Debug)]
pub struct ProvenKey(pub XOnlyPublicKey);

/// What a server proves itself with, and how it knows members.
#[derive(Clone)]
pub struct Credentials {
    pub(crate) certificate: Option<Certificate>,
    channel: Arc<ServerConfig>,
    pub(crate) recognise: Arc<Recognise>,
}

impl From<Option<Certificate>> for Credentials {
    /// Those of a server that is no member's, and knows none.
    fn from(certificate: Option<Certificate>) -> Self {
        let channel = tls::member::server_config(None).into();
        Self { certificate, channel, recognise: Arc::new(|_| None) }
    }
}

impl Credentials {
    /// Those of the member that holds `keypair`. `recognise` gives the name and the shares of the
    /// member that holds a caller's key.
    pub fn of_member(
        certificate: Option<Certificate>,
        keypair: Keypair,
        recognise: impl Fn(XOnlyPublicKey) -> Option<(String, usize)> + Send + Sync + 'static,
    ) -> Self {
        let channel = tls::member::server_config(Some(keypair)).into();
        Self { certificate, channel, recognise: Arc::new(recognise) }
    }

    /// Answers a handshake for the members' channel or for `https://`, whichever the caller asks for.
    pub(crate) async fn shake_hands(
        &self,
        stream: TcpStream,
    ) -> io::Result<(TlsStream<TcpStream>, Option<ProvenKey>)> {
        let begun = LazyConfigAcceptor::new(Default::default(), stream).await?;
        let config = match &self.certificate {
            _ if tls::member::is_asked_for(&begun.client_hello()) => self.channel.clone(),
            Some(certificate) => certificate.config.lock().clone(),
            None => return Err(io::Error::other("this node has no certificate")),
        };
        let shaking =
            begun.into_stream_with(config, |tls| tls.set_buffer_limit(Some(RECORD_BYTES)));
        let stream = shaking.await?;
        let key = tls::member::proven_key(stream.get_ref().1);
        Ok((stream, key.map(ProvenKey)))
    }
}

/// A node's certificate. Clones share it.
#[derive(Clone)]
pub struct Certificate {
    files: tls::Config,
    config: Arc<Mutex<Arc<ServerConfig>>>,
    validity: tls::Validity,
    monitor: Monitor,
}

impl Certificate {
    /// Reads the certificate, if the node's configuration names one. While it is served, `monitor` is
    /// told if it runs out.
    pub fn load(
        files: Option<&tls::Config>,
        monitor: &Monitor,
    ) -> Result<Option<Self>, tls::Error> {
        let Some(files) = files.cloned() else { return Ok(None) };
        let (config, validity) = files.load()?;
        let config = Arc::new(Arc::new(config).into());
        Ok(Some(Self { files, config, validity, monitor: monitor.clone() }))
    }

    /// Takes up a renewed certificate without a restart.
    pub(crate) async fn keep_fresh(self) {
        let mut watchdog = self.monitor.watchdog(Alarm::CertificateExpiring, Duration::ZERO);
        let mut validity = self.validity;
        loop {
            watchdog.note(&validity.check(SystemTime::now()));
            tokio::time::sleep(REREAD_EVERY).await;
            let files = self.files.clone();
            match tokio::task::spawn_blocking(move || files.load()).await {
                Ok(Ok((config, renewed))) => {
                    (*self.config.lock(), validity) = (Arc::new(config), renewed);
                }
                Ok(Err(error)) => tracing::warn!(%error, "keeping the certificate read before"),
                Err(_the_node_is_stopping) => return,
            }
        }
    }
}

/// Whether a caller shakes hands. At a node that has a certificate it must, unless it is on the node's
/// own machine, as a health check is.
pub(crate) async fn needs_handshake(
    stream: &TcpStream,
    from: SocketAddr,
    has_certificate: bool,
) -> io::Result<bool> {
    let mut first = [0];
    stream.peek(&mut first).await?;
    let is_local = from.ip().is_loopback() || from.ip() == stream.local_addr()?.ip();
    Ok(first == [HANDSHAKE] || (has_certificate && !is_local))
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn only_a_caller_on_this_machine_may_skip_the_handshake() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        caller.write_all(b"GET").await.unwrap();
        let (stream, from) = listener.accept().await.unwrap();
        assert!(!needs_handshake(&stream, from, true).await.unwrap());
        let afar = ([192, 0, 2, 1], 1).into();
        assert!(needs_handshake(&stream, afar, true).await.unwrap());
        assert!(!needs_handshake(&stream, afar, false).await.unwrap());
    }

    #[tokio::test(start_paused = true)]
    async fn an_expired_certificate_raises_an_alarm_until_it_is_renewed() {
        let (folder, monitor) = (tempfile::tempdir().unwrap(), Monitor::new("relay"));
        let [certificate_file, key_file] = ["chain", "key"].map(|it| folder.path().join(it));
        let files = tls::Config { certificate_file, key_file };
        let issue_until = |year| {
            let (key, mut terms) =
                (rcgen::KeyPair::generate().unwrap(), rcgen::CertificateParams::default());
            terms.not_after = rcgen::date_time_ymd(year, 1, 1);
            std::fs::write(&files.certificate_file, terms.self_signed(&key).unwrap().pem())
                .unwrap();
            std::fs::write(&files.key_file, key.serialize_pem()).unwrap();
        };
        issue_until(2020);
        tokio::spawn(Certificate::load(Some(&files), &monitor).unwrap().unwrap().keep_fresh());
        tokio::time::sleep(REREAD_EVERY / 2).await;
        assert!(monitor.is_raised(Alarm::CertificateExpiring));
        issue_until(3000);
        tokio::time::sleep(REREAD_EVERY).await;
        assert!(!monitor.is_raised(Alarm::CertificateExpiring));

        let (_, validity) = files.load().unwrap();
        let end = SystemTime::from(rcgen::date_time_ymd(3000, 1, 1));
        let is_fine = |days: u32| validity.check(end - days * Duration::from_secs(86_400)).is_ok();
        assert!(is_fine(4) && !is_fine(2));
    }
}
