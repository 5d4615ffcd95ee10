//! Puts a sequencer's parts together, on any runtime.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use commonware_runtime::{Clock, Spawner};
use consensus::rejoin::Memory;
use consensus::{Application, Chain, Committee, Epochs, Member, Runtime, Started, Timing};
use futures::FutureExt;
use futures::future::BoxFuture;
use node_runtime::{Monitor, Secret};
use replica::Replica;

use crate::block_time::BlockTime;
use crate::catch_up::CatchUp;
use crate::confirming::Confirming;
use crate::executions::Executions;
use crate::handover_gossip::{self, HandoverGossip};
use crate::pool::Pool;
use crate::proposer::Proposer;
use crate::questions::{self, Asker};
use crate::relaying::{OwnProposals, Relaying};
use crate::reporting::{self, EvidenceFile};
use crate::streaming::Streaming;
use crate::streams::{StreamId, Streams};
use crate::{FactSource, Intake, KEY_PURPOSE, Tuning, blocks, tending};

/// What a sequencer has before it connects to its peers.
#[derive(Clone)]
pub struct Setup {
    /// The source of all its keys.
    pub secret: Secret,
    /// Its copy of Quay.
    pub replica: Replica,
    /// Its health and metrics.
    pub monitor: Monitor,
    /// Its limits.
    pub tuning: Tuning,
    /// Where it keeps evidence of equivocation.
    pub data_dir: PathBuf,
}

impl Setup {
    /// The sequencer's place in the last committee that it is known to sit in, with its key.
    pub fn member(&self) -> anyhow::Result<Member> {
        Ok(self.epochs()?.member(self.secret.derive(KEY_PURPOSE))?)
    }

    fn epochs(&self) -> anyhow::Result<Epochs> {
        let network = self.replica.network();
        let keys: Vec<_> = network.sequencers.iter().map(|key| key.0).collect();
        let epochs = Epochs::new(Committee::new(&quay_proof::vote_namespace(network), &keys)?);
        handover_gossip::align(&epochs, &self.replica)?;
        Ok(epochs)
    }

    /// How to start the engine, with stores whose names begin with `disk`.
    pub fn engine(&self, disk: &str, memory: Memory) -> anyhow::Result<consensus::Config> {
        let mut timing = Timing::new(Duration::from_millis(self.replica.network().turn_ms));
        if let Some(timeout_ms) = self.tuning.leader_timeout_ms {
            timing.leader_timeout = Duration::from_millis(timeout_ms.get());
        }
        let (head, epochs) = (self.replica.head().certified(), self.epochs()?);
        Ok(consensus::Config {
            member: epochs.member(self.secret.derive(KEY_PURPOSE))?,
            epochs,
            timing,
            format: blocks::FORMAT,
            genesis: blocks::encode(&self.replica.network().genesis_block()),
            confirmed: head.map(|it| blocks::finality(it.header.digest(), &it.certificate)),
            disk: disk.to_owned(),
            evidence: EvidenceFile::in_folder(&self.data_dir).load()?,
            witnesses: None,
            memory,
        })
    }
}

type Duty = BoxFuture<'static, anyhow::Error>;

/// A sequencer that keeps its pool and its replica up to date, and is ready to vote.
pub struct Sequencer<E> {
    /// Where requests enter its pool.
    pub intake: Intake,
    /// The engine's blocks, and its view of the network.
    pub chain: Chain,
    pub(crate) handover_gossip: HandoverGossip,
    pub(crate) block_time: BlockTime,
    context: E,
    replica: Replica,
    streaming: Streaming,
    own_proposals: OwnProposals,
    executions: Executions,
    duties: Vec<Duty>,
    vote: consensus::Run,
}

impl<E: Runtime> Sequencer<E> {
    /// Starts every task but voting, around an `engine` that was started from `setup`.
    pub fn start(mut context: E, setup: &Setup, engine: Started) -> anyhow::Result<Self> {
        let Setup { replica, monitor, tuning, data_dir, .. } = setup.clone();
        let Started { chain, requests, snapshots, proposals, relay, run, .. } = engine;
        let member = setup.member()?;
        let (sequencers, quorum) = (member.committee.seats().len(), member.committee.quorum());
        let cheats = sequencers - quorum;
        let (clock, sleeper) = (context.child("clock"), chain.clone());
        let intake = Intake::new(
            (member.seat, replica.clone(), chain.status()),
            Pool::new(member.seat, tuning.pool_bytes_a_sequencer),
            move || clock.current(),
            move || sleeper.wake(),
            monitor.metrics(),
        );
        let stream = StreamId(context.next_u32());
        let streams = Streams::new(member.seat, (sequencers, quorum), stream);
        let streaming = Streaming::new(intake.clone(), chain.clone(), streams);
        let clock = context.child("block_time");
        let block_time = BlockTime::new(cheats, move || clock.current());
        let (own_proposals, executions) = (OwnProposals::default(), Executions::default());
        let mut duties = Duties { context: &context, running: Vec::new() };

        let [sending, receiving, checking, sweeping, watching] =
            [(); 5].map(|()| streaming.clone());
        let time = block_time.clone();
        duties.spawn("sending", |context| sending.send(context, requests.0, time));
        duties.spawn("receiving", |context| receiving.receive(context, requests.1));
        duties.spawn("checking", |context| checking.check(context));
        duties.spawn("sweeping", |context| tending::sweep(context, sweeping));
        let blocks = (replica.clone(), executions.clone());
        duties.spawn("watching", move |context| {
            tending::watch_leaders(context, watching, blocks, cheats)
        });
        let relaying = Relaying::new(
            context.child("proposals"),
            (streaming.clone(), own_proposals.clone()),
            (relay, proposals.0),
            monitor.metrics(),
        );
        duties.spawn("relaying", |_| relaying.run(proposals.1));

        let handover_gossip = HandoverGossip {
            replica: replica.clone(),
            chain: chain.clone(),
            outbox: snapshots.0.clone(),
        };
        let enquirer = handover_gossip.clone();
        duties.spawn("enquiring", |context| enquirer.enquire(context));

        let Tuning { history_blocks, .. } = tuning;
        let confirming = Confirming {
            replica: replica.clone(),
            chain: chain.clone(),
            intake: intake.clone(),
            handover_gossip: handover_gossip.clone(),
            history_blocks,
        };

        let gap_blocks = history_blocks / 4;
        let asked = questions::Asked::default();
        let catch_up = CatchUp {
            context: context.child("snapshots"),
            member,
            replica: replica.clone(),
            chain: chain.clone(),
            intake: intake.clone(),
            handover_gossip: handover_gossip.clone(),
            asker: Asker {
                context: context.child("questions"),
                outbox: snapshots.0.clone(),
                asked: asked.clone(),
            },
            gap_blocks,
            slow_tries: 0.into(),
            installed: monitor.metrics().counter("snapshots_installed", "Copies of a peer's state"),
        };
        duties.spawn("catching_up", |_| catch_up.run());
        let (served, inbox) = (handover_gossip.clone(), snapshots.1);
        duties.spawn("serving", |context| questions::serve(context, served, inbox, asked));

        let caught_up = (monitor.clone(), monitor.condition("caught_up"));
        let readiness =
            reporting::readiness(caught_up, chain.status(), replica.clone(), gap_blocks);
        let heights = reporting::show_height(monitor.clone(), chain.status(), replica.clone());
        let lacking = reporting::show_lack(
            context.child("lack"),
            monitor.clone(),
            chain.status(),
            data_dir.clone(),
        );
        let showing = reporting::show(monitor, chain.status(), EvidenceFile::in_folder(&data_dir));
        // These wait on the same watches. Tokio wakes a watch's tasks in a random order, so as
        // separate tasks they would keep a simulator's seed from replaying.
        duties.spawn_fallible("confirming", async |context| {
            tokio::select! {
                biased;
                confirmed = confirming.run(context) => confirmed,
                _ = readiness => Ok(()),
                () = heights => Ok(()),
                () = showing => Ok(()),
                _ = lacking => Ok(()),
            }
        });

        let duties = duties.running;
        Ok(Self {
            intake,
            chain,
            handover_gossip,
            block_time,
            context,
            replica,
            streaming,
            own_proposals,
            executions,
            duties,
            vote: run,
        })
    }

    /// The honest way to make blocks and judge them, with `fact_source` for what Keelchain holds.
    pub fn proposer(&self, fact_source: Arc<dyn FactSource>) -> Arc<dyn Application> {
        self.proposer_on(self.context.child("proposer"), fact_source)
    }

    /// The same, with its work done on `context`.
    pub fn proposer_on(
        &self,
        context: impl Clock + Spawner,
        fact_source: Arc<dyn FactSource>,
    ) -> Arc<dyn Application> {
        Arc::new(Proposer {
            context,
            replica: self.replica.clone(),
            chain: self.chain.clone(),
            streaming: self.streaming.clone(),
            own_proposals: self.own_proposals.clone(),
            executions: self.executions.clone(),
            block_time: self.block_time.clone(),
            fact_source: self.streaming.shared_facts(self.context.child("facts"), fact_source),
            last_facts: Default::default(),
            tried_facts: Default::default(),
            unsent: Arc::default(),
        })
    }

    /// Rejoins the network and votes, until a part of the sequencer fails.
    pub async fn run(mut self, proposer: Arc<dyn Application>) -> anyhow::Error {
        let voting = (self.vote)(proposer).map(|stopped| {
            stopped.map_or_else(Into::into, |()| anyhow!("the consensus engine has stopped"))
        });
        self.duties.push(voting.boxed());
        futures::future::select_all(self.duties).await.0
    }
}

/// Tasks of which none may end while the sequencer runs.
struct Duties<'a, E> {
    context: &'a E,
    running: Vec<Duty>,
}

impl<E: Runtime> Duties<'_, E> {
    fn spawn<F>(&mut self, name: &'static str, duty: impl FnOnce(E) -> F + Send + 'static)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.spawn_fallible(name, |context| duty(context).map(Ok));
    }

    fn spawn_fallible<F>(&mut self, name: &'static str, duty: impl FnOnce(E) -> F + Send + 'static)
    where
        F: Future<Output = anyhow::Result<()>> + Send + 'static,
    {
        let ended = self.context.child(name).spawn(duty).map(move |ended| match ended {
            Ok(Err(error)) => error,
            _ => anyhow!("the sequencer's {name} task has stopped"),
        });
        self.running.push(ended.boxed());
    }
}
