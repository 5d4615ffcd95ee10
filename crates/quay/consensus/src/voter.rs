//! The half of the engine that signs. Each epoch gets a new one.
//!
//! A node can't know that it has not voted in an epoch before, on a disk that it has since lost. So
//! it begins every epoch as it would after a restart, by the [`rejoin`](crate::rejoin) rule.

use std::num::NonZeroU64;
use std::sync::Arc;

use commonware_consensus::Reporters;
use commonware_consensus::marshal::standard::Inline;
use commonware_consensus::simplex::{self, Floor, ForwardPolicy, SkipBudget, SkipPolicy};
use commonware_consensus::types::Epoch;
use commonware_cryptography::Signer;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Blocker, Sender};
use commonware_parallel::Sequential;
use commonware_runtime::{Handle, Supervisor};
use commonware_utils::NonZeroDuration;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};

use crate::avoiding::Avoiding;
use crate::certificate_gossip::Gossiping;
use crate::closing::{Closing, ParentFirst};
use crate::epoch_context::EpochContext;
use crate::links::{Subchannel, VotingChannels, by_seat};
use crate::observer::{Observer, Shared};
use crate::pace::{EnginePace, Paced, Rest, Sounding, measure_round_trips};
use crate::rejoin::{
    Answers, Doubt, Exchange, Guard, Haste, Inquiry, Memory, Primed, RejoinStanding, Witnesses,
};
use crate::scheme::{LastSkip, UnsavedVote};
use crate::stores::{BUFFER_BYTES, MAILBOX_MESSAGES, Marshal, Stores, VIEWS_KEPT};
use crate::timing::{FETCH_RETRY, FETCH_TIMEOUT};
use crate::turns::Turns;
use crate::vote_log::{VIEWS, VoteLog};
use crate::{
    Application, Certificate, Epochs, Finality, Lack, Member, Runtime, Scheme, StartError, Status,
    Timing,
};

pub(crate) struct Voter {
    pub member: Member,
    pub epochs: Epochs,
    pub timing: Timing,
    /// The digest of the block that the epoch builds on.
    pub base: [u8; 32],
    pub base_height: u64,
    /// What the application had confirmed in this epoch. The engine's own files may be older.
    pub confirmed: Option<Finality>,
    pub closing: Closing,
    pub application: Arc<dyn Application>,
    pub witnesses: Option<Witnesses>,
    pub memory: Memory,
    pub pace: EnginePace,
    pub fetch_pace: EnginePace,
    pub rest: Rest,
    pub stores: Stores,
    pub marshal: Marshal,
    pub status: watch::Sender<Status>,
}

/// What the first quorum to answer has proved.
struct Rejoined {
    proven: RejoinStanding,
    /// What later answers prove, if these don't make up for this node's disk.
    from_intact_peers: Option<oneshot::Receiver<RejoinStanding>>,
    serving: Handle<()>,
}

impl Voter {
    /// Rejoins the epoch and votes in it. Returns only if a part of the engine stops.
    pub async fn run(
        self,
        mut context: impl Runtime,
        channels: VotingChannels<impl Sender<PublicKey = PublicKey>>,
        blocker: impl Blocker<PublicKey = PublicKey>,
    ) -> Result<(), StartError> {
        let [votes, (to_peers, from_peers), repair, rejoin, echoes] = channels;
        let (epochs, status) = (self.epochs.clone(), self.status.subscribe());
        let repair = (Avoiding { sender: repair.0, epochs, status }, repair.1);
        let standing = RejoinStanding::genesis(self.timing.reach());
        let unsaved_vote = UnsavedVote::default();
        let (epoch, memory) = (self.member.committee.epoch(), self.memory.clone());
        let log = VoteLog::open(
            context.child("votes"),
            &self.stores,
            epoch,
            unsaved_vote.clone(),
            memory,
        )
        .await?;
        if !self.memory.is_intact() {
            self.status.send_modify(|status| status.lack = Some(Lack::IntactPeers));
        }
        let paced = Paced::new(context.child("simplex"), self.pace.clone()).with_disk(log);
        let logged = standing.with_log(paced.child("log"), &self.stores).await?;
        let mut standing = logged.clone();
        if let Some(confirmed) = &self.confirmed {
            standing.learn(Certificate::Finalization(self.epochs.import(confirmed)));
        }
        let standing = Arc::new(Mutex::new(standing));
        let (guard, haste) = (Guard::default(), Haste::default());
        let Some(Rejoined { proven, from_intact_peers, serving }) =
            self.rejoin(&mut context, &standing, rejoin, (&guard, &haste)).await
        else {
            return Ok(());
        };
        let (to_engine, first) = mpsc::unbounded_channel();
        for certificate in proven.certificates().into_iter().rev() {
            to_engine.send(certificate).expect("its receiver is right here");
        }
        let inquiry = Inquiry {
            committee: self.member.committee.clone(),
            witnesses: self.witnesses.clone(),
            from_intact_peers,
            engine: to_engine,
            status: self.status.clone(),
        };
        self.loosen(guard.clone(), &context, logged, proven.clone(), inquiry);
        let Self { member, timing, closing, pace, fetch_pace, rest, .. } = self;
        let last_skip = LastSkip::default();
        let epoch_context = EpochContext {
            member,
            timing,
            closing,
            guard,
            haste,
            last_skip,
            pace,
            fetch_pace,
            rest,
        };
        let EpochContext { member, closing, guard, last_skip, rest, .. } = epoch_context.clone();
        let (committee, stores) = (&member.committee, self.stores);
        let turns = Turns::new(self.application, epoch_context.clone(), self.status.subscribe());
        let inline =
            Inline::new(context.child("blocks"), turns, self.marshal.clone(), closing.clone());
        let runtime = Arc::new(context.child("closing"));
        let automaton =
            ParentFirst { runtime, marshal: self.marshal, closing, inner: inline.clone() };
        let observer = Observer::new(
            context.child("observer"),
            epoch_context,
            self.base_height,
            standing,
            votes.0.clone(),
            self.status,
        );
        let to_peers = Gossiping(to_peers, observer.gossip.clone());
        let Gossiping(peers, gossip) = to_peers.clone();
        let gossiping = context.child("gossip").spawn(|clock| gossip.run(clock, peers));
        let observer = Arc::new(Mutex::new(observer));
        let (echoes, listener) = (by_seat(&self.epochs, echoes), observer.clone());
        let quorum = committee.quorum();
        let report = move |news: Sounding| listener.lock().sounded(news);
        let asked = observer.clone();
        let look_around = move || asked.lock().look_around();
        let measure =
            move |clock| measure_round_trips(clock, echoes, (quorum, rest), look_around, report);
        let measuring = context.child("echoes").spawn(measure);
        // A restart of all sequencers skips two turns, and dead leaders may come on top of those.
        let skips_max = NonZeroU64::MIN.saturating_add(2 * committee.seats().len() as u64);
        let voting = simplex::Config {
            scheme: Scheme::signer(&member, guard, unsaved_vote, last_skip),
            elector: timing.rotation(),
            blocker,
            automaton,
            relay: inline.clone(),
            reporter: Reporters::from((Shared(observer), inline)),
            track_historical_votes: true,
            strategy: Sequential,
            partition: VIEWS.to_owned(),
            mailbox_size: MAILBOX_MESSAGES,
            epoch: Epoch::new(committee.epoch()),
            floor: match proven.finalization() {
                Some(finalization) => Floor::Finalized(finalization.clone()),
                None => Floor::Genesis(self.base.into()),
            },
            replay_buffer: BUFFER_BYTES,
            write_buffer: BUFFER_BYTES,
            page_cache: stores.page_cache,
            leader_timeout: timing.leader_timeout,
            certification_timeout: timing.view_timeout(),
            timeout_retry: Timing::RETRY,
            view_retention: VIEWS_KEPT,
            skip: SkipPolicy::Enabled {
                timeout: timing.silence(),
                budget: SkipBudget::Fixed(skips_max),
            },
            fetch_timeout: NonZeroDuration::new_panic(FETCH_TIMEOUT),
            fetch_retry_delay: FETCH_RETRY,
            forward: ForwardPolicy::Disabled,
        };
        let certificates =
            (to_peers, Primed { me: member.key.public_key(), first, rest: from_peers });
        let engine = simplex::Engine::new(paced, voting).start(votes, certificates, repair);
        let _first_to_stop =
            futures::future::select_all([serving, measuring, gossiping, engine]).await;
        Ok(())
    }

    /// Waits for a quorum's answers, and leaves a task to ask for more if need be.
    async fn rejoin(
        &self,
        context: &mut impl Runtime,
        own: &Arc<Mutex<RejoinStanding>>,
        (sender, receiver): Subchannel<impl Sender<PublicKey = PublicKey>>,
        (guard, haste): (&Guard, &Haste),
    ) -> Option<Rejoined> {
        let (committee, memory) = (self.member.committee.clone(), self.memory.clone());
        let mut answers = Answers::new(context, own.lock().clone());
        let own = own.clone();
        let mut exchange = Exchange {
            committee: committee.clone(),
            own,
            memory: memory.clone(),
            haste: haste.clone(),
            sender,
            receiver,
        };
        exchange.ask(context, &mut answers, |it| it.has_quorum(&committee)).await?;
        let proven = answers.best.clone();
        tracing::info!(epoch = committee.epoch(), frontier = %proven.view(), "peers have answered");

        let is_enough = move |it: &Answers| it.makes_up_for(&memory, &committee);
        let (tell, told) = oneshot::channel();
        let from_intact_peers = (!is_enough(&answers)).then_some(told);
        let guard = guard.clone();
        let serving = context.child("rejoin").spawn(async move |mut context| {
            if exchange.ask(&mut context, &mut answers, is_enough).await.is_some() {
                let _may_be_unneeded = tell.send(answers.best);
                exchange.serve(&context, guard).await;
            }
        });
        Some(Rejoined { proven, from_intact_peers, serving })
    }

    /// Starts a task that loosens the guard on the key step by step. `logged` is what the disk showed.
    fn loosen(
        &self,
        guard: Guard,
        context: &impl Runtime,
        logged: RejoinStanding,
        mut proven: RejoinStanding,
        inquiry: Inquiry,
    ) {
        let (committee, status) = (&self.member.committee, self.status.clone());
        let (timing, fetch_round) = (self.timing, Timing::fetch_round(committee.seats().len()));
        context.child("patience").spawn(async move |mut context| {
            inquiry.run(&mut context, &mut proven).await;
            // Only now can a block beyond the frontier show that this node has caught up.
            status.send_modify(|status| status.frontier = Some(proven.view().get()));
            guard.set(Doubt::new(proven.view(), timing.reach()));
            let is_level = logged.is_level_with(&proven);
            tracing::info!(frontier = %proven.view(), is_level, "voting");
            if !is_level {
                context.sleep(timing.patience()).await;
                guard.update(Doubt::trust_log);
                // A forgotten run has likely voted to finalize a block that was notarized. If any
                // peer serves that block, its view ends with no vote from this node.
                context.sleep(fetch_round).await;
            }
            guard.update(|doubt| doubt.trust_log_from(proven.open_view()));
        });
    }
}
