//! An operator that doesn't know its id yet. One that joined is not in the genesis, so with an empty
//! disk it follows Quay until its seat appears.

use anyhow::Context;
use cosigner::{Identity, twins::Search};
use follower::Wanted;
use node_runtime::{Monitor, Secret, Shutdown};
use quay_state::{QuayHeight, bridge::Member};
use replica::{Head, Replica};

use crate::{Config, founders::Founders};

pub(super) struct Unseated {
    pub(super) config: Config,
    pub(super) secret: Secret,
    pub(super) replica: Replica,
    pub(super) founders: Founders,
}

/// The kind of replica to ask for until the operator has caught up, and knows whose turn it is.
pub(super) fn first_kind(config: &Config, founders: &Founders) -> Wanted {
    match config.policy.always_full || founders.settings.params.veto_is_on() {
        true => Wanted::Full { trusted: QuayHeight::GENESIS },
        false => Wanted::Undecided,
    }
}

impl Unseated {
    pub(super) fn open(config: Config) -> anyhow::Result<Self> {
        let genesis = follower::read_genesis(&config.genesis_file)?;
        let founders = Founders::of(&genesis)?;
        let lists_all = config.check_lists(&founders);
        let replica = Replica::open_with_copy(&config.data_dir, genesis, config.replica.clone())
            .with_context(|| format!("can't open {}", config.data_dir.display()))?;
        lists_all?;
        let secret = Secret::unlock(&config.key_file, replica.network().devnet)?;
        Ok(Self { config, secret, replica, founders })
    }

    /// The search for another process with this key, once it has a seat.
    pub(super) fn twins(&self) -> anyhow::Result<Search> {
        let (head, keypair) = (self.replica.head(), cosigner::keypair(&self.secret));
        let id = head.state().latest_roster_version().operator_with(keypair.x_only_public_key().0);
        let member = Member::Operator(id.context("this key has no seat")?);
        let me = Identity { network: self.replica.network().id, member, keypair };
        Ok(Search::new(me, &self.config.sequencers, &self.config.operators))
    }

    /// Follows Quay until this key has a seat. Serves only `/health` and `/metrics` meanwhile.
    pub(super) async fn await_seat(&self) -> anyhow::Result<()> {
        let key = cosigner::keypair(&self.secret).x_only_public_key().0;
        let has_seat =
            |head: &Head| head.state().latest_roster_version().operator_with(key).is_some();
        if has_seat(&self.replica.head()) {
            return Ok(());
        }
        tracing::warn!(%key, "waiting for this key to have a seat; see `ferryd operator join`");
        let options = quay_client::Options { follows_seats: true, ..Default::default() };
        let quay = quay_client::Client::with_options(
            self.replica.network().clone(),
            &self.config.sequencers,
            options,
        )?;
        let calling = super::stalls::keep_in_touch(
            self.replica.clone(),
            quay.clone(),
            self.config.operators.clone(),
        );
        let (monitor, waited) = (Monitor::new("operator"), Shutdown::new());
        let _unmet = monitor.condition("seated");
        let founders = self.config.operators.clone();
        let others: follower::OtherNodes = std::sync::Arc::new(move |_| founders.clone());
        let (_wanted, wanted) =
            tokio::sync::watch::channel(first_kind(&self.config, &self.founders));
        let following =
            follower::follow_sharing(self.replica.clone(), Some(wanted), (quay, others), &monitor);
        let listener = node_runtime::listen(self.config.api_listen)?;
        let certificate = node_runtime::Certificate::load(self.config.tls.as_ref(), &monitor)?;
        let waiting = async {
            // Callers' connections must close, or they would never reach the seated node's routes.
            let _stop_serving = waited.clone().drop_guard();
            let mut heads = self.replica.watch();
            tokio::select! {
                stopped = following => Err(stopped.into()),
                () = calling => unreachable!("it calls for ever"),
                seated = heads.wait_for(has_seat) => Ok(seated.map(drop)?),
            }
        };
        let routes = quay_api::waiting_router(&monitor);
        let serving = node_runtime::serve_with(listener, certificate, routes, waited.clone());
        tokio::join!(waiting, serving).0
    }
}
