//! Serving `https://`.
//!
//! A node does this itself. Behind a proxy, its limiter would take all callers for one.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::{Alarm, Monitor};

/// What TLS adds to a connection's cost: a record as it comes in, its plain text, and one going out.
pub(crate) const TLS_BYTES: usize = 3 * RECORD_BYTES;
const RECORD_BYTES: usize = 16 << 10;
/// Every TLS connection starts with this byte, and no HTTP request does.
const HANDSHAKE: u8 = 0x16;
const REREAD_EVERY: Duration = Duration::from_secs(60);

/// A node's certificate. Clones share it.
#[derive(Clone)]
pub struct Certificate {
    files: tls::Config,
    acceptor: Arc<Mutex<TlsAcceptor>>,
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
        let acceptor = Arc::new(TlsAcceptor::from(Arc::new(config)).into());
        Ok(Some(Self { files, acceptor, validity, monitor: monitor.clone() }))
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
                    (*self.acceptor.lock(), validity) = (Arc::new(config).into(), renewed);
                }
                Ok(Err(error)) => tracing::warn!(%error, "keeping the certificate read before"),
                Err(_the_node_is_stopping) => return,
            }
        }
    }

    pub(crate) async fn shake_hands(&self, stream: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        let acceptor = self.acceptor.lock().clone();
        acceptor.accept_with(stream, |tls| tls.set_buffer_limit(Some(RECORD_BYTES))).await
    }
}

/// Whether a caller of a node that has a certificate must shake hands. One on the node's own machine,
/// such as a health check, may speak plain HTTP.
pub(crate) async fn needs_handshake(stream: &TcpStream, from: SocketAddr) -> io::Result<bool> {
    let mut first = [0];
    stream.peek(&mut first).await?;
    let is_local = from.ip().is_loopback() || from.ip() == stream.local_addr()?.ip();
    Ok(first == [HANDSHAKE] || !is_local)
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
        assert!(!needs_handshake(&stream, from).await.unwrap());
        assert!(needs_handshake(&stream, ([192, 0, 2, 1], 1).into()).await.unwrap());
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
