//! The engine over encrypted TCP links between processes.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::Path;
use std::time::Duration;

use commonware_consensus::marshal::{self, standard::Standard};
use commonware_cryptography::{ChaCha20Poly1305, Signer};
use commonware_p2p::authenticated::lookup::{self, Network};
use commonware_p2p::{Address, Ingress};
use commonware_runtime::tokio;
use commonware_runtime::{Quota, Runner, Spawner, Supervisor};
use commonware_stream::cups::{self, Cups};
use commonware_stream::sake::{self, Sake};
use commonware_utils::ordered::Map;
use commonware_utils::{Hostname, NZU32, NZUsize};
use futures::FutureExt;
use futures::future::{BoxFuture, select};
use params::PeerAddress;

use crate::dialling::{Peers, take_turns};
use crate::monotonic::Monotonic;
use crate::piecewise::{SILENCE_MAX, WRITING_MAX};
use crate::queues::InTurn;
use crate::retimed::Retimed;
use crate::{Block, Committee, Config, Links, Member, Scheme, Seat, StartError, Started};

/// Disk flushes and block execution, of which only a few run at once.
const BLOCKING_THREADS_MAX: usize = 16;
/// The most messages that wait for one peer. It is small because a peer can ask for whole blocks
/// and then not read them.
const QUEUED_FOR_A_PEER: NonZeroUsize = NZUsize!(32);
const PING: Duration = Duration::from_secs(1);
/// One peer is dialled at a time, so this sets how soon a restarted sequencer has all its links.
const DIAL_GAP: Duration = Duration::from_millis(25);
const REDIAL_GAP: Duration = Duration::from_millis(250);
/// A peer that breaks the protocol is cut off only briefly: once repaired, its vote may be needed.
/// If it is still a cheat, catching it again costs a handshake and one bad message.
const BLOCKED_FOR: Duration = Duration::from_secs(1);
/// A handshake's timestamp is not checked, so that no clock can keep a sequencer from its peers.
/// Checking it would only spare the answer to a replayed first message, which can't complete a
/// handshake.
const HANDSHAKE_AGE_MAX: Duration = Duration::from_secs(u32::MAX as u64);

/// tokio's runtime, on a clock that ignores steps of the wall clock.
pub type Context = Retimed<tokio::Context, Monotonic>;

/// Where sequencers reach each other.
#[derive(Clone, Debug)]
pub struct Addresses {
    /// Where this one listens.
    pub listen: SocketAddr,
    /// Where it dials the founders. Those who came later have announced their addresses.
    pub peers: BTreeMap<Seat, PeerAddress>,
}

/// Where the links shake hands, encrypt and decrypt: work that a peer or a stranger can ask for at will.
struct LinksThread(Option<::tokio::runtime::Runtime>);

impl LinksThread {
    fn start(context: Context) -> std::io::Result<(Self, Context)> {
        let mut builder = ::tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).thread_name("links").enable_all().build()?;
        let context = context.moved_to(runtime.handle().clone());
        Ok((Self(Some(runtime)), context))
    }
}

impl Drop for LinksThread {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(|runtime| runtime.shutdown_background());
    }
}

fn dialled(address: &PeerAddress) -> Option<Address> {
    Some(match address {
        PeerAddress::Ip(address) => Address::from(*address),
        PeerAddress::Name(host, port) => Address::Asymmetric {
            ingress: Ingress::Dns { host: Hostname::new(host).ok()?, port: *port },
            // Where its own dials come from is never checked.
            egress: (Ipv4Addr::UNSPECIFIED, 0).into(),
        },
    })
}

/// The handshake's namespace. It includes the links' version, so that a peer of another version fails
/// the handshake and none of its messages is misread.
fn links_namespace(committee: &Committee) -> Vec<u8> {
    [committee.namespace(), &params::formats::LINKS_VERSION.to_be_bytes()].concat()
}

/// Runs `root` on a runtime with one worker, whose stores are in `folder`. commonware panics when
/// they can't be read or written, and so does this.
pub fn run<T>(folder: &Path, root: impl AsyncFnOnce(Context) -> T) -> T {
    let config = tokio::Config::new()
        .with_storage_directory(folder)
        .with_worker_threads(1)
        .with_max_blocking_threads(BLOCKING_THREADS_MAX)
        .with_read_write_timeout(WRITING_MAX)
        .with_tcp_nodelay(Some(true))
        .with_catch_panics(false);
    tokio::Runner::new(config).start(|context| root(Context::on(context, Monotonic::start())))
}

/// [Starts](crate::start) the engine with links to `addresses`. The future is boxed so that the
/// engine is compiled in this crate, and not again in each caller.
pub fn start(
    context: Context,
    config: Config,
    addresses: Addresses,
) -> BoxFuture<'static, Result<Started, StartError>> {
    async move {
        let Member { committee, key, .. } = &config.member;
        let sequencers = committee.seats().len();
        let handshake = Sake {
            signer: key.clone(),
            synchrony_bound: HANDSHAKE_AGE_MAX,
            max_handshake_age: HANDSHAKE_AGE_MAX,
            version: sake::Version::V1,
        };
        let message_bytes_max =
            marshal::max_payload_size::<Standard<Block>, Scheme>(sequencers as u32, &config.format);
        let links = lookup::Config {
            // Keys identify peers. Addresses can't, behind a proxy or a NAT.
            bypass_ip_check: true,
            allowed_handshake_rate_per_ip: Quota::per_second(NZU32!(128)),
            max_concurrent_handshakes: crate::handshakes::PLACES,
            ping_frequency: PING,
            dial_frequency: DIAL_GAP,
            dial_timeout: SILENCE_MAX,
            peer_connection_cooldown: REDIAL_GAP,
            block_duration: BLOCKED_FOR,
            tracked_peer_sets: NZUsize!(1),
            send_batch_size: NZUsize!(8),
            ..lookup::Config::local(
                Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1),
                &links_namespace(committee),
                addresses.listen,
                // One more, for a sequencer that has just been replaced.
                NonZeroUsize::MIN.saturating_add(sequencers),
                commonware_p2p::max_message_size(&[message_bytes_max]),
                QUEUED_FOR_A_PEER,
            )
        };
        let (thread, aside) = LinksThread::start(context.child("links"))?;
        let queues = aside.child("queues");
        let (mut network, tracker) = Network::new(aside, links);
        let (peers, blocker, me) = (Peers::default(), tracker.clone(), config.member.seat);
        let (own_key, admitted) = (key.public_key(), peers.admitted.subscribe());
        context.child("dialling").spawn(|clock| take_turns(clock, own_key, admitted, tracker));
        let linked = peers.clone();
        let admit = move |committees: &[&Committee]| {
            let seats = committees.iter().flat_map(|it| it.seats().map(move |seat| (it, seat)));
            let listed = seats.filter_map(|(committee, seat)| {
                let theirs = || dialled(committee.announced(seat).or(addresses.peers.get(&seat))?);
                let address = (seat == me).then_some(addresses.listen.into()).or_else(theirs)?;
                Some((committee.key(seat)?.clone(), address))
            });
            linked.admit(Map::from_iter_dedup(listed));
        };
        let links = Links::open(peers, blocker, admit, |channel| {
            let (sender, receiver) = network.register(channel as u64, channel.quota());
            let sorting = queues.child("channel").with_attribute("channel", channel as u8);
            std::future::ready((sender, InTurn::start(sorting, receiver, channel)))
        })
        .await;
        let linking = network.start().map(|_| drop((queues, thread))).map(Ok).boxed();
        let mut started = crate::start(context, config, links).await?;
        let run = started.run;
        started.run = Box::new(|application| {
            select(linking, run(application)).map(|first| first.factor_first().0).boxed()
        });
        Ok(started)
    }
    .boxed()
}

#[cfg(test)]
mod tests;
