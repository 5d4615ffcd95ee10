//! A sequencer's duties to the bridge. None keeps anything on disk: each is worked out afresh from
//! the confirmed state, so a restart, even from nothing, loses no more than the Sweep plans in
//! hand.
//!
//! | decides | does | what |
//! | --- | --- | --- |
//! | `quay_state::bridge::View` | `fact_source` | proposes Keelchain's facts, and votes on others' |
//! | `cosigner::Cosigner` | `cosigner::SignerService` | seals, and substitutes for unavailable operators |
//! | [`duties`], [`lateness`] | `coordinator`, `plan`, `round` | gets its plans signed and mined |
//! | [`attendance`] | `heartbeats`, `listing` | lists members that are down before a plan needs them |
//! | [`duties`] | `block_duties` | reports fees, reports its presence, sends Quay's own transactions |
//! | `quay_state::State::unmined_commitments` | `commitments`, `restart` | seals and sends Quay commitments, and reports its own start |
//! | `cosigner::payout_relay` | `payout_relay` | sends approved Payouts that their operators haven't |

mod alerts;
mod block_duties;
mod commitments;
mod config;
mod coordinator;
mod deep_reorg;
mod fact_source;
mod gauges;
pub mod going_rate;
mod heartbeats;
mod heights;
pub mod lateness;
mod listing;
mod payout_relay;
mod plan;
mod restart;
mod round;
mod stall;
mod start;
mod takes;
mod tips;
mod work_budget;

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use axum::{Router, body::Bytes, routing::post};
use cosigner::{
    Cosigner, Feed, Identity, Peers, Respond, SignerService, Workers, attendance, duties,
};
use parking_lot::Mutex;
use quay_client::wire::{self, Call, ListSealed, Sealed};
use quay_state::bridge::{BridgeAction, Member};
use quay_state::{Action, Amount, Request, SequencerIndex, Signer};
use tokio::sync::watch;

pub use config::{Config, Tuning};
use lateness::Strain;

use crate::block_time::BlockTime;
use crate::{Extension, Intake, Node, account_key, blocks};

/// The timeout of a call to Keelchain. A healthy node answers in milliseconds, and every call is
/// retried.
const KEELCHAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// What a sequencer's duties share.
pub struct Bridge {
    /// Its honest answers to other members, and its copies of both ledgers.
    pub signer_service: Arc<SignerService>,
    /// Its client of the other members.
    pub peers: Peers,
    /// Its seat and its Keelchain key.
    pub me: Identity,
    index: SequencerIndex,
    patience: Duration,
    /// Notified when another sequencer has found a member late, back or stopping.
    alerts: Arc<tokio::sync::Notify>,
    /// Made at first use, when the replica has caught up and has this sequencer's last list.
    lister: Mutex<Option<attendance::Lister>>,
    /// Notified when the lister's list may have changed.
    list_changes: tokio::sync::Notify,
    block_time: BlockTime,
    strain: Mutex<Strain>,
    status: watch::Receiver<consensus::Status>,
    signer: Signer,
    intake: Intake,
    /// The answer to [`ListSealed`].
    sealed: Arc<Mutex<Bytes>>,
    /// The Quay commitments that this node's Keelchain node was last seen to hold.
    published: tokio::sync::Mutex<Vec<bitcoin::Txid>>,
}

impl Bridge {
    /// The whole of an honest sequencer: it votes by its own view, and answers from its own signer
    /// service.
    pub fn extend(&self, node: &Node) -> Extension {
        let proposer = node.sequencer.proposer(Arc::new(self.signer_service.feed.clone()));
        Extension { proposer, routes: self.routes(node, self.signer_service.clone()) }
    }

    /// Quay's API, what this sequencer last sealed and sent, and the signer's route with `responder`
    /// behind it.
    pub fn routes(&self, node: &Node, responder: Arc<dyn Respond>) -> Router {
        let sealed = self.sealed.clone();
        let list_sealed = post(async move || sealed.lock().clone());
        let (me, replica) = (self.me.clone(), self.signer_service.replica.clone());
        let addresses = cosigner::twins::address_route(me, replica, self.peers.clone());
        node.routes().route(ListSealed::PATH, list_sealed).merge(addresses).merge(cosigner::routes(
            self.me.clone(),
            self.signer_service.replica.clone(),
            Arc::new(alerts::Alertable(responder, self.alerts.clone())),
        ))
    }

    fn new(config: &Config, node: &Node) -> anyhow::Result<Self> {
        let (secret, replica) = (&node.setup.secret, node.setup.replica.clone());
        let (head, network) = (replica.head(), replica.network().id);
        let (state, index) = (head.state(), blocks::index(node.sequencer.intake.seat()));
        ensure!(state.has_bridge(), "the genesis has no bridge, so remove the [bridge] section");
        let keypair = cosigner::keypair(secret);
        let me = Identity { network, member: Member::Sequencer(index), keypair };
        // A sequencer that has just joined may have a state from before it had the seat.
        ensure!(
            state.member(account_key(secret).id()).is_err()
                || state.key_of(me.member) == Some(keypair.x_only_public_key().0),
            "the roster lists another Keelchain key for this sequencer"
        );
        let has_told_quay = |id| state.operators.get(&id).is_some_and(|it| it.url.is_some());
        let is_listed = |member| {
            matches!(member, Member::Operator(id) if has_told_quay(id))
                || config.urls().any(|(listed, _)| listed == member)
        };
        if let Some(member) = state.members().find(|member| !is_listed(*member)) {
            anyhow::bail!("the [bridge] section has no URL for {member}");
        }
        let signer_service = SignerService {
            cosigner: Arc::new(Cosigner::new(me.clone())),
            replica,
            feed: Feed::new(state),
            keelchain: keel_client::Client::new(&config.keelchain_url)
                .with_timeout(KEELCHAIN_TIMEOUT)
                .with_normal_fee_rate(state.params().normal_fee_rate),
            monitor: node.setup.monitor.clone(),
            funding: Default::default(),
            ejections: Default::default(),
            workers: Workers::new(config.tuning.threads),
        };
        let (first_nonce, block_time) =
            (quay_state::Nonce::first(fastrand::u64(..)), node.sequencer.block_time.clone());
        Ok(Self {
            signer_service: Arc::new(signer_service),
            peers: Peers::new(me.clone(), state, config.urls())?,
            me,
            index,
            patience: Duration::from_millis(config.tuning.patience_ms.get()),
            alerts: Arc::default(),
            lister: Mutex::default(),
            list_changes: Default::default(),
            block_time: node.sequencer.block_time.clone(),
            strain: Mutex::default(),
            status: node.sequencer.chain.status(),
            signer: Signer::new(account_key(secret), network, first_nonce, move || {
                block_time.now_ms()
            }),
            intake: node.sequencer.intake.clone(),
            published: Default::default(),
            sealed: Arc::new(Mutex::new(wire::frames(&[Vec::<Sealed>::new()]))),
        })
    }

    fn request(&self, action: BridgeAction) -> Request {
        self.signer.sign(Amount::ZERO, Action::Bridge(action))
    }

    /// Offers a request to Quay once. A duty that is still due is offered again.
    fn offer(&self, request: Request) {
        let action = quay_state::codec::encode(&request.action);
        let taken = self.intake.take(vec![request]).pop().unwrap_or(Ok(()));
        let taken = taken.map_err(|reason| format!("{reason:?}"));
        self.signer_service.monitor.note_attempt("offering a request to Quay", action, taken);
    }

    /// Offers a request that may have been offered before, signing it again if it has expired.
    fn offer_again(&self, request: &mut Request) {
        if request.expiry_s.has_passed(self.block_time.now_ms()) {
            *request = self.signer.sign(request.fee, request.action.clone());
        }
        self.offer(request.clone());
    }
}
