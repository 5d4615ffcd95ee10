//! TLS for the nodes' servers and for every HTTP client.
//!
//! Quay's answers carry their own proofs, and members call each other on [a channel](member) of their
//! own. `https://` adds privacy, and protects what has no proof: the web app's code, an indexer's
//! lists, and a Keelchain node's answers.

mod answers;
mod common;
mod logins;
pub mod member;

use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{SystemTime, UNIX_EPOCH};

pub use answers::{Unread, read_at_most};
use common::{client_with, provider};
pub use logins::{INVALID_URL, try_without_login, without_login};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{
    ClientConfig, ConfigBuilder, ConfigSide, RootCertStore, ServerConfig, WantsVerifier,
    WantsVersions,
};
use serde::{Deserialize, Serialize};

/// HTTP/2 and then HTTP/1.1, as a handshake names them.
const PROTOCOLS: [&[u8]; 2] = [b"h2", b"http/1.1"];

/// A certificate is due for renewal in the last tenth of its life, but no sooner than this before its
/// end. Tools renew with a third left, so only one that has failed lets it get there.
const NOTICE_SECONDS_MAX: i64 = 3 * 24 * 3_600;

/// The system's roots, or those in `SSL_CERT_FILE`. They are read once, as a node makes a client for
/// each of its peers. A machine that has none can still call `http://` addresses.
static CLIENT: LazyLock<ClientConfig> = LazyLock::new(|| {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    let builder = with_versions(ClientConfig::builder_with_provider(provider()));
    let mut config = builder.with_root_certificates(roots).with_no_client_auth();
    config.alpn_protocols = PROTOCOLS.map(Vec::from).into();
    config
});

/// An HTTP client for `http://` and `https://` addresses. It uses no proxy, and follows no redirect,
/// by which a node could send it anywhere.
pub fn client() -> reqwest::ClientBuilder {
    client_with(CLIENT.clone())
}

/// A node's certificate and its private key, as PEM files.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The node's certificate, and then those that lead to its root.
    pub certificate_file: PathBuf,
    /// The certificate's key.
    pub key_file: PathBuf,
}

/// Why a certificate can't be served.
#[derive(Debug, thiserror::Error)]
#[error("can't use {} for TLS: {reason}", file.display())]
pub struct Error {
    file: PathBuf,
    reason: String,
}

/// When a certificate is valid, in seconds of Unix time.
#[derive(Debug, Clone, Copy)]
pub struct Validity {
    from: i64,
    until: i64,
}

impl Validity {
    /// Fails if callers refuse the certificate at `now`, or soon will.
    pub fn check(self, now: SystemTime) -> Result<(), String> {
        let now = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() as i64;
        let (left, notice) =
            (self.until - now, NOTICE_SECONDS_MAX.min((self.until - self.from) / 10));
        if left < 0 {
            Err("its certificate has expired".to_owned())
        } else if now < self.from {
            Err("its certificate is not valid yet".to_owned())
        } else if left < notice {
            Err(format!("its certificate expires in {} minutes", left / 60))
        } else {
            Ok(())
        }
    }
}

impl Default for Config {
    /// The names that certbot gives them.
    fn default() -> Self {
        Self { certificate_file: "fullchain.pem".into(), key_file: "privkey.pem".into() }
    }
}

impl Config {
    /// Both files.
    pub fn files(&mut self) -> [&mut PathBuf; 2] {
        [&mut self.certificate_file, &mut self.key_file]
    }

    /// Reads the files, and checks that the key is the certificate's.
    pub fn load(&self) -> Result<(ServerConfig, Validity), Error> {
        let Self { certificate_file, key_file } = self;
        let chain = CertificateDer::pem_file_iter(certificate_file).and_then(Iterator::collect);
        let chain: Vec<_> = chain.map_err(unusable(certificate_file))?;
        let own =
            chain.first().ok_or("it has no certificate").map_err(unusable(certificate_file))?;
        let (_, own) =
            x509_parser::parse_x509_certificate(own).map_err(unusable(certificate_file))?;
        let (from, until) = (own.validity().not_before, own.validity().not_after);
        let validity = Validity { from: from.timestamp(), until: until.timestamp() };
        drop(own);
        let key = PrivateKeyDer::from_pem_file(key_file).map_err(unusable(key_file))?;
        let builder = with_versions(ServerConfig::builder_with_provider(provider()));
        let config = builder.with_no_client_auth().with_single_cert(chain, key);
        let mut config = config.map_err(unusable(certificate_file))?;
        config.alpn_protocols = PROTOCOLS.map(Vec::from).into();
        Ok((config, validity))
    }
}

fn with_versions<S: ConfigSide>(
    builder: ConfigBuilder<S, WantsVersions>,
) -> ConfigBuilder<S, WantsVerifier> {
    builder.with_safe_default_protocol_versions().expect("AWS-LC has ciphers for both versions")
}

fn unusable<E: ToString>(file: &Path) -> impl FnOnce(E) -> Error {
    move |reason| Error { file: file.to_owned(), reason: reason.to_string() }
}
