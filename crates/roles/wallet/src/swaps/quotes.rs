//! What a taker and a maker say to each other, and the taker's calls. Neither believes the other: each
//! checks the lock on Quay, and the funding on Keelchain.

use std::time::Duration;

use anyhow::{Context, bail};
use bitcoin::{Amount, OutPoint, XOnlyPublicKey};
use quay_state::{AccountId, LockId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::swap::Direction;

const PATIENCE: Duration = Duration::from_secs(60);
const ANSWER_BYTES_MAX: usize = 4_096;

/// The body of `POST /v1/quotes`: what the taker would pay.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Asking {
    pub direction: Direction,
    pub amount: Amount,
}

/// A maker's price, and what a swap with it needs.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Quote {
    /// What the maker pays on the other ledger.
    pub receives: Amount,
    /// The maker's account.
    pub account: AccountId,
    /// Its key on Keelchain.
    pub key: XOnlyPublicKey,
    /// How deep it wants a taker's funding to be.
    pub confirmations: u32,
    /// For a swap out: the coin that its funding will spend.
    pub coin: Option<OutPoint>,
}

/// The body of `POST /v1/locks`, which asks the maker to lock for a swap in.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Locking {
    pub amount: Amount,
    pub receives: Amount,
    pub account: AccountId,
    pub key: XOnlyPublicKey,
    pub coin: OutPoint,
}

/// That call's answer. It is also the body of `POST /v1/fundings`, which asks the maker to fund a swap out.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Locked {
    pub lock: LockId,
}

/// The body of any answer but a 200.
#[derive(Serialize, Deserialize)]
pub(super) struct Refusal {
    pub message: String,
}

/// Calls one maker.
pub struct MakerClient {
    url: String,
}

impl MakerClient {
    /// Connects on each call.
    pub fn new(url: &str) -> Self {
        Self { url: url.trim_end_matches('/').into() }
    }

    /// What the maker gives for `amount`.
    #[tasks::boxed]
    pub async fn quote(&self, direction: Direction, amount: Amount) -> anyhow::Result<Quote> {
        self.call("quotes", &Asking { direction, amount }).await
    }

    /// Has the maker lock for a swap in. Check the lock with [`super::Swapper::accept`].
    #[tasks::boxed]
    pub async fn lock(&self, deal: &super::Deal) -> anyhow::Result<LockId> {
        let (amount, receives) = (deal.keelchain_amount, deal.quay_amount);
        let locking = Locking {
            amount,
            receives,
            account: deal.account,
            key: deal.refund_key,
            coin: deal.coin,
        };
        Ok(self.call::<Locked>("locks", &locking).await?.lock)
    }

    /// Has the maker fund a swap out. Asking twice is safe.
    #[tasks::boxed]
    pub async fn fund(&self, lock: LockId) -> anyhow::Result<()> {
        self.call::<Locked>("fundings", &Locked { lock }).await.map(drop)
    }

    async fn call<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &(impl Serialize + Sync),
    ) -> anyhow::Result<T> {
        let call = tls::client().timeout(PATIENCE).build()?.post(format!("{}/v1/{path}", self.url));
        let answer = call.json(body).send().await.context("can't reach the maker")?;
        let (status, body) = (answer.status(), tls::read_at_most(answer, ANSWER_BYTES_MAX).await?);
        if status.is_success() {
            return serde_json::from_slice(&body).context("that is no maker");
        }
        match serde_json::from_slice(&body) {
            // Quoting shows control characters, which could otherwise rewrite the terminal's line.
            Ok(Refusal { message }) => bail!("the maker says {message:?}"),
            Err(_) => bail!("the maker answers {status}"),
        }
    }
}
