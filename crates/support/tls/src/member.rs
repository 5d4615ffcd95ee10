//! The members' channel: TLS 1.3 in which each end signs the handshake with its Keelchain key.
//!
//! Each end's "certificate" is its bare x-only public key, and its CertificateVerify is a BIP 340
//! signature. Quay's state already lists those keys, so there is nothing to issue, renew or hand
//! round. A handshake proves only who holds a key. Whether that is a member is for the caller to say.

use std::sync::{Arc, LazyLock};

use bitcoin::hashes::{Hash, sha256};
use bitcoin::secp256k1::{All, Message, Secp256k1, rand, schnorr::Signature};
pub use bitcoin::secp256k1::{Keypair, XOnlyPublicKey};
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, NoServerSessionStorage};
use rustls::sign::{CertifiedKey, Signer, SigningKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error,
    ServerConfig, SignatureAlgorithm, SignatureScheme,
};

use crate::common::{client_with, provider};

/// The ALPN name that tells this channel from `https://` on the same port. HTTP/2 runs inside it.
const PROTOCOL: &[u8] = b"ferry-member";
/// From the range that RFC 8446 leaves for private use.
const BIP_340: SignatureScheme = SignatureScheme::Unknown(0xfe40);
/// No sighash starts like this, so a handshake's signature is good for nothing on Keelchain.
const NAMESPACE: &[u8] = b"ferrybridge/tls/handshake";

static SECP: LazyLock<Secp256k1<All>> = LazyLock::new(Secp256k1::new);

/// Whom one end of a connection accepts at the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expected {
    /// The holder of any key.
    Anyone,
    /// The holder of this key, or nobody if it isn't known.
    Holder(Option<XOnlyPublicKey>),
}

/// An HTTP/2 client that proves that it holds `own`. Give it addresses from [`url`].
pub fn client(own: Keypair, server: Expected) -> reqwest::ClientBuilder {
    client_with(client_config(own, server)).https_only(true).http2_prior_knowledge()
}

/// The TLS of a [`client`].
pub fn client_config(own: Keypair, server: Expected) -> ClientConfig {
    let mut config = ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])
        .expect("AWS-LC has TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(server))
        .with_client_cert_resolver(credentials(own.x_only_public_key().0, own));
    config.alpn_protocols = vec![PROTOCOL.into()];
    config.resumption = Resumption::disabled();
    config
}

/// The TLS of a server that holds `own`, and takes any caller that proves a key.
///
/// A server that is no member's makes up a key. A member can then follow Quay at any node, and
/// needs no fallback to plain HTTP.
pub fn server_config(own: Option<Keypair>) -> ServerConfig {
    let own = own.unwrap_or_else(|| Keypair::new(&SECP, &mut rand::thread_rng()));
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])
        .expect("AWS-LC has TLS 1.3")
        .with_client_cert_verifier(Arc::new(Expected::Anyone))
        .with_cert_resolver(credentials(own.x_only_public_key().0, own));
    config.alpn_protocols = vec![PROTOCOL.into()];
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config
}

/// Where the channel of the node at an `http://` or `https://` address is: on that same port.
pub fn url(mut address: reqwest::Url) -> reqwest::Url {
    let port = address.port_or_known_default();
    let _the_client_refuses_other_schemes =
        address.set_scheme("https").and_then(|()| address.set_port(port));
    address
}

/// Whether a caller asks for this channel.
pub fn is_asked_for(hello: &ClientHello<'_>) -> bool {
    hello.alpn().is_some_and(|mut names| names.any(|name| name == PROTOCOL))
}

/// The key that the other end of a finished handshake proved, if it was this channel's.
pub fn proven_key(connection: &CommonState) -> Option<XOnlyPublicKey> {
    connection.alpn_protocol().filter(|name| *name == PROTOCOL)?;
    key_in(connection.peer_certificates()?.first()?).ok()
}

/// Whether a call failed because the server showed another key than the [`Expected`] one.
pub fn is_wrong_key(error: &(dyn std::error::Error + 'static)) -> bool {
    // An I/O error's `source` skips the error that it wraps.
    match error.downcast_ref::<std::io::Error>().and_then(std::io::Error::get_ref) {
        Some(wrapped) => is_wrong_key(wrapped),
        None => {
            error.downcast_ref() == Some(&WRONG_KEY) || error.source().is_some_and(is_wrong_key)
        }
    }
}

const WRONG_KEY: Error = Error::InvalidCertificate(CertificateError::NotValidForName);

fn credentials(shown: XOnlyPublicKey, signer: Keypair) -> Arc<SingleCertAndKey> {
    let certificate = shown.serialize().to_vec().into();
    Arc::new(CertifiedKey::new(vec![certificate], Arc::new(OwnKey(signer))).into())
}

fn key_in(certificate: &CertificateDer<'_>) -> Result<XOnlyPublicKey, Error> {
    XOnlyPublicKey::from_slice(certificate).map_err(|_| CertificateError::BadEncoding.into())
}

fn digest(transcript: &[u8]) -> Message {
    Message::from_digest(sha256::Hash::hash(&[NAMESPACE, transcript].concat()).to_byte_array())
}

fn verify(
    transcript: &[u8],
    certificate: &CertificateDer<'_>,
    signed: &DigitallySignedStruct,
) -> Result<HandshakeSignatureValid, Error> {
    let key = key_in(certificate)?;
    Signature::from_slice(signed.signature())
        .and_then(|signature| SECP.verify_schnorr(&signature, &digest(transcript), &key))
        .map(|()| HandshakeSignatureValid::assertion())
        .map_err(|_| CertificateError::BadSignature.into())
}

#[derive(Clone, Debug)]
struct OwnKey(Keypair);

impl SigningKey for OwnKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&BIP_340).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::Unknown(0)
    }
}

impl Signer for OwnKey {
    fn sign(&self, transcript: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(SECP.sign_schnorr(&digest(transcript), &self.0).serialize().into())
    }

    fn scheme(&self) -> SignatureScheme {
        BIP_340
    }
}

impl Expected {
    fn check(self, certificate: &CertificateDer<'_>) -> Result<(), Error> {
        let shown = Self::Holder(Some(key_in(certificate)?));
        if self == Self::Anyone || self == shown { Ok(()) } else { Err(WRONG_KEY) }
    }
}

/// The methods that rustls's two verifiers have in common.
macro_rules! signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            transcript: &[u8],
            certificate: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify(transcript, certificate, signed)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![BIP_340]
        }
    };
}

impl ServerCertVerifier for Expected {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _ocsp: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(certificate).map(|()| ServerCertVerified::assertion())
    }

    signature_checks!();
}

impl ClientCertVerifier for Expected {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(certificate).map(|()| ClientCertVerified::assertion())
    }

    signature_checks!();
}

#[cfg(test)]
mod tests {
    use rustls::{ClientConnection, Connection, ServerConnection};

    use super::*;

    fn party(byte: u8) -> (Keypair, XOnlyPublicKey) {
        let keypair = Keypair::from_seckey_slice(&SECP, &[byte; 32]).unwrap();
        (keypair, keypair.x_only_public_key().0)
    }

    /// The keys that the client and the server each find at the other end.
    fn shake_hands(
        client: ClientConfig,
        server: ServerConfig,
    ) -> Result<[Option<XOnlyPublicKey>; 2], Error> {
        let client = ClientConnection::new(client.into(), "node".try_into().unwrap())?;
        let mut ends: [Connection; 2] =
            [client.into(), ServerConnection::new(server.into())?.into()];
        for _flight in 0..4 {
            let ([from, to], mut bytes) = (&mut ends, Vec::new());
            while from.wants_write() {
                from.write_tls(&mut bytes).unwrap();
            }
            let mut unread = &bytes[..];
            while !unread.is_empty() {
                to.read_tls(&mut unread).unwrap();
                to.process_new_packets()?;
            }
            ends.reverse();
        }
        assert!(ends.iter().all(|end| !end.is_handshaking()));
        Ok(ends.map(|end| proven_key(&end)))
    }

    #[test]
    fn each_end_learns_the_others_key_and_a_client_takes_only_the_one_that_it_expects() {
        let ((ann, anns), (bob, bobs)) = (party(1), party(2));
        let meet = |expected| shake_hands(client_config(ann, expected), server_config(Some(bob)));
        assert_eq!(meet(Expected::Holder(Some(bobs))), Ok([Some(bobs), Some(anns)]));
        assert_eq!(meet(Expected::Anyone), Ok([Some(bobs), Some(anns)]));
        assert_eq!(meet(Expected::Holder(Some(party(3).1))), Err(WRONG_KEY));
        assert_eq!(meet(Expected::Holder(None)), Err(WRONG_KEY));
    }

    #[test]
    fn neither_end_can_show_a_key_that_it_does_not_hold() {
        let ((ann, anns), (bob, bobs), (thief, _)) = (party(1), party(2), party(3));
        let client = client_config(ann, Expected::Holder(Some(bobs)));
        let server = server_config(Some(bob));
        let (mut false_client, mut false_server) = (client.clone(), server.clone());
        false_client.client_auth_cert_resolver = credentials(anns, thief);
        false_server.cert_resolver = credentials(bobs, thief);
        let forged = Err(CertificateError::BadSignature.into());
        assert_eq!(shake_hands(false_client, server), forged);
        assert_eq!(shake_hands(client, false_server), forged);
    }

    #[test]
    fn the_channel_is_on_the_port_of_the_nodes_address() {
        let channel = |address: &str| url(address.parse().unwrap()).to_string();
        assert_eq!(channel("http://node"), "https://node:80/");
        assert_eq!(channel("http://node:7000"), "https://node:7000/");
        assert_eq!(channel("https://node"), "https://node/");
    }
}
