//! Proven reads of any table.

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use quay_proof::ProvenRead;
use quay_state::{Account, AccountId, Blob, Header, Key, QuayHeight, codec, keys};
use serde::de::DeserializeOwned;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use crate::error::Failure;
use crate::reader::{Rows, Wanted};
use crate::shared::Core;
use crate::tally::Tally;
use crate::wire::{Code, Problem, Read};
use crate::{Client, Error, Proven};

pub(crate) fn decode_row<V: DeserializeOwned>(row: &Option<Blob>) -> Result<Option<V>, Error> {
    row.as_deref().map(codec::decode).transpose().map_err(|error| {
        let message = format!("a row is of another version: {error}");
        Error::Refused(Problem::new(Code::Malformed, message))
    })
}

impl Client {
    /// An account. One that doesn't exist reads as empty.
    #[tasks::boxed]
    pub async fn account(&self, id: &AccountId) -> Result<Proven<Account>, Error> {
        Ok(self.read(&keys::accounts(id)).await?.map(Option::unwrap_or_default))
    }

    /// One row of any table, named with [`quay_state::keys`]. `None` is proof that there is none.
    pub async fn read<V: DeserializeOwned>(
        &self,
        key: &Key<V>,
    ) -> Result<Proven<Option<V>>, Error> {
        let rows = self.read_many(std::slice::from_ref(key)).await?;
        Ok(rows.map(|mut rows| rows.pop().flatten()))
    }

    /// Rows of one table, all at one height: up to [`MAX_BATCH`](crate::wire::MAX_BATCH) of them,
    /// taking up to [`MAX_READ_BYTES`](crate::wire::MAX_READ_BYTES).
    pub async fn read_many<V: DeserializeOwned>(
        &self,
        keys: &[Key<V>],
    ) -> Result<Proven<Vec<Option<V>>>, Error> {
        let keys = keys.iter().map(|key| key.bytes().clone()).collect();
        let Proven { value: rows, evidence } = self.read_encoded(keys).await?;
        let value = rows.iter().map(decode_row).collect::<Result<_, _>>()?;
        Ok(Proven { value, evidence })
    }

    /// As [`Client::read_many`], for rows of different tables. [`codec::decode`] gives their values.
    #[tasks::boxed]
    pub async fn read_encoded(&self, keys: Vec<Blob>) -> Result<Proven<Rows>, Error> {
        let [key] = match keys.try_into() {
            Ok(one) => one,
            Err(keys) => return self.core.read(keys).await,
        };
        let (caller, rows) = oneshot::channel();
        self.wanted.send(Wanted { key, caller }).await.map_err(|_| Error::stopped())?;
        rows.await.map_err(|_| Error::stopped())?
    }

    /// As [`Client::read_encoded`], but it gives the checked proof itself, to be shown to others.
    #[tasks::boxed]
    pub async fn prove(&self, keys: Vec<Blob>) -> Result<ProvenRead, Error> {
        let call = Read { min_height: self.floor(), keys };
        Ok(self.core.race_to_read(|node| self.core.prove_at(node, &call)).await?.1)
    }

    /// One node's newest header, which is at the floor or above.
    #[tasks::boxed]
    pub async fn head(&self) -> Result<Proven<Header>, Error> {
        let Proven { evidence, .. } = self.read_encoded(Vec::new()).await?;
        Ok(Proven { value: evidence.head.header.clone(), evidence })
    }

    /// Asks every node for its handovers and its newest header, and returns the new floor. A client
    /// that has just started should call this, or a node could show it a true but ancient state.
    #[tasks::boxed]
    pub async fn refresh(&self) -> Result<QuayHeight, Error> {
        match self.refresh_if_up().await {
            Err(Error::Unavailable(_)) => self.head().await.map(|_| self.floor()),
            refreshed => refreshed,
        }
    }

    /// As [`Client::refresh`], but it doesn't wait for nodes to start: it fails at once if each
    /// refuses the connection or gives a false answer.
    #[tasks::boxed]
    pub async fn refresh_if_up(&self) -> Result<QuayHeight, Error> {
        self.ask_all().await.map(|_| self.floor())
    }

    /// As [`Client::refresh_if_up`], but it gives a height that can't be stale, if enough nodes answer.
    /// That is the floor if every sequencer does. It is the next height if a quorum do, and all of
    /// those listed. Only a list of the sequencers may lack as many as may cheat: in any other, the
    /// silent node may be the only honest one.
    #[tasks::boxed]
    pub async fn fresh_height(&self) -> Option<QuayHeight> {
        let (core, answers) = (&self.core, self.ask_all().await.ok()?);
        let (listed, seats) = (core.transport.nodes(), core.network.sequencers.len());
        if core.options.follows_seats && listed >= seats && answers == listed {
            return Some(self.floor());
        }
        let spared = if core.options.follows_seats { core.jury.cheats } else { 0 };
        let needed = listed.saturating_sub(spared).max(quay_proof::quorum(&core.network));
        (answers >= needed).then(|| self.floor().next())
    }

    /// Raises the floor by every node's newest header, and returns how many answered.
    async fn ask_all(&self) -> Result<usize, Error> {
        let (core, call) =
            (&self.core, &Read { min_height: QuayHeight::GENESIS, keys: Vec::new() });
        let look = async |node| {
            core.fetch_handovers(node).await?;
            core.read_at(node, call).await
        };
        let ask = |node| look(node).map(move |answer| (node, answer));
        let mut asked: FuturesUnordered<_> = (0..core.transport.nodes()).map(ask).collect();
        let (mut answers, mut deadline) = (0, Instant::now() + core.options.timeout);
        let (mut lies, mut absences) = (Vec::new(), Vec::new());
        let (mut other_wires, mut refusal) = (Tally::new(), None);
        // Wait for every node, up to the deadline. No number of answers is enough, since the first
        // choices may all have been replaced.
        while let Ok(Some((node, answer))) = timeout_at(deadline, asked.next()).await {
            let Err(failure) = answer else {
                if answers == 0 || node < core.jury.nodes {
                    deadline = Instant::now() + core.options.submit_patience;
                }
                answers += 1;
                continue;
            };
            let trouble = core.blame(node, &failure)?;
            match failure {
                Failure::Lied(_) => lies.push(trouble),
                Failure::Unconnected(_) => absences.push(trouble),
                Failure::Refused(problem) if problem.code == Code::WireVersion => {
                    refusal = other_wires.add(core.jury, node, problem).or(refusal);
                }
                _ => {}
            }
        }
        if lies.len() + absences.len() == core.transport.nodes() {
            let absent = || Error::Unavailable(absences.pop().unwrap_or_default());
            return Err(lies.pop().map_or_else(absent, Error::OtherNetwork));
        }
        match answers {
            0 => Err(refusal.map_or(Error::Unavailable("no node is ready".into()), Error::Refused)),
            _ => Ok(answers),
        }
    }

    /// The greatest height that any node proves when asked once, or the genesis' if none does.
    #[tasks::boxed]
    pub async fn survey(&self) -> QuayHeight {
        let (core, call) =
            (&self.core, &Read { min_height: QuayHeight::GENESIS, keys: Vec::new() });
        let ask = |node| tokio::time::timeout(core.options.timeout, core.read_at(node, call));
        let answers = futures::future::join_all((0..core.transport.nodes()).map(ask)).await;
        let heights = answers.into_iter().flatten().flatten();
        heights.map(|read| read.evidence.head.header.height).max().unwrap_or(QuayHeight::GENESIS)
    }
}

impl Core {
    pub(crate) async fn read(&self, keys: Vec<Blob>) -> Result<Proven<Rows>, Error> {
        let call = Read { min_height: self.heads.floor(), keys };
        self.race_to_read(|node| self.read_at(node, &call)).await
    }

    async fn read_at(&self, node: usize, call: &Read) -> Result<Proven<Rows>, Failure> {
        Ok(self.prove_at(node, call).await?.0)
    }

    async fn prove_at(
        &self,
        node: usize,
        call: &Read,
    ) -> Result<(Proven<Rows>, ProvenRead), Failure> {
        let asked = Instant::now();
        let answer = self.transport.call(node, call).await?.only().await?;
        self.keep_up(node, &answer.head).await?;
        let evidence = self.evidence(node, &answer.head, call.min_height)?;
        self.heads.note_answer(asked);
        let value = answer.verify_proofs(&call.keys).map_err(Failure::lied)?;
        Ok((Proven { value, evidence }, answer))
    }
}
