//! Reading a stream's events, and checking their proofs.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use quay_proof::{CertifiedHeader, ProvenOutcomes, ProvenRead};
use quay_state::{AccountId, Amount, Blob, QuayHeight, RequestId, codec, keys};
use serde::Deserialize;

/// The states in which a crossing has ended.
const ENDINGS: [&str; 4] = ["minted", "refunded", "paid", "reclaimed"];

/// Checks each certificate once for the whole crowd, which would otherwise need a machine of its own.
pub(super) struct Certificates {
    pub client: quay_client::Client,
    pub checked: Mutex<BTreeMap<QuayHeight, CertifiedHeader>>,
}

impl Certificates {
    async fn check(&self, head: &CertifiedHeader) -> anyhow::Result<()> {
        if self.checked.lock().get(&head.header.height) == Some(head) {
            return Ok(());
        }
        if self.client.succession().lacks(head) {
            self.client.survey_handovers().await;
        }
        head.verify(&*self.client.succession())?;
        self.checked.lock().insert(head.header.height, head.clone());
        Ok(())
    }
}

/// All that one wallet has been told.
#[derive(Default)]
pub(super) struct Heard {
    pub balance: Amount,
    pub payments: HashSet<RequestId>,
    /// Its crossings that have ended, by outpoint or number.
    pub endings: HashSet<String>,
    /// From the date of each payment's block until the wallet had checked it, while it was listening.
    pub waits_ms: Vec<u64>,
    /// How long each opening took, from when the wallet was left with no stream.
    pub catch_ups_ms: Vec<u64>,
    /// Events that failed a check, and payments that came twice.
    pub wrong: u64,
    pub events: u64,
    pub bytes: u64,
    pub height: QuayHeight,
    /// Whether its stream has opened with all that it had missed.
    pub is_caught_up: bool,
}

#[derive(Deserialize)]
struct Proven {
    proof: ProvenRead,
}

#[derive(Deserialize)]
struct Pulse {
    head: CertifiedHeader,
}

#[derive(Deserialize)]
struct Payments {
    items: Vec<Payment>,
    proofs: Vec<ProvenOutcomes>,
}

#[derive(Deserialize)]
struct Payment {
    request: RequestId,
    time_ms: u64,
}

#[derive(Deserialize)]
struct Crossings {
    deposits: Vec<Crossing>,
    withdrawals: Vec<Crossing>,
    proof: ProvenRows,
}

#[derive(Deserialize)]
struct Crossing {
    #[serde(alias = "outpoint")]
    id: serde_json::Value,
    state: String,
}

#[derive(Deserialize)]
struct ProvenRows {
    keys: Vec<Blob>,
    head: CertifiedHeader,
    values: Vec<quay_proof::ProvenValue>,
}

impl Heard {
    pub async fn take(
        &mut self,
        (name, data): (&str, &str),
        account: AccountId,
        certificates: &Certificates,
    ) -> anyhow::Result<()> {
        let head = match name {
            "head" => serde_json::from_str::<Pulse>(data)?.head,
            "account" => {
                let Proven { proof } = serde_json::from_str(data)?;
                let row =
                    proof.verify_proofs(&[keys::accounts(&account).bytes().clone()])?.remove(0);
                let row = row.as_deref().map(codec::decode::<quay_state::Account>).transpose()?;
                self.balance = row.unwrap_or_default().balance;
                proof.head
            }
            "bridge" => {
                let Proven { proof } = serde_json::from_str(data)?;
                let roster = keys::roster_id(&()).bytes().clone();
                proof.verify_proofs(&[roster, keys::deep_reorg(&()).bytes().clone()])?;
                proof.head
            }
            "crossings" => {
                let Crossings { deposits, withdrawals, proof } = serde_json::from_str(data)?;
                let read = ProvenRead { head: proof.head, values: proof.values };
                read.verify_proofs(&proof.keys)?;
                let all = deposits.into_iter().chain(withdrawals);
                let ended = all.filter(|it| ENDINGS.contains(&it.state.as_str()));
                self.endings.extend(ended.map(|it| it.id.to_string()));
                read.head
            }
            "payments" => {
                return self.take_payments(serde_json::from_str(data)?, certificates).await;
            }
            "coins" => return Ok(()),
            _ => anyhow::bail!("a relay sent `{name}`: {data}"),
        };
        certificates.check(&head).await?;
        self.height = self.height.max(head.header.height);
        Ok(())
    }

    async fn take_payments(&mut self, told: Payments, by: &Certificates) -> anyhow::Result<()> {
        for proof in &told.proofs {
            by.check(&proof.head).await?;
            proof.verify_proofs()?;
        }
        let proven = || told.proofs.iter().flat_map(|proof| &proof.outcomes);
        for Payment { request, time_ms } in &told.items {
            ensure!(self.payments.insert(*request), "payment {request} came twice");
            // Only a payment that is told late may be from a block that the relay has dropped.
            if self.is_caught_up {
                let proven = proven().find(|it| it.id == *request).context("it has no proof")?;
                ensure!(proven.outcome.is_accepted(), "payment {request} was refused");
                self.waits_ms.push(quay_client::wall_clock_ms().saturating_sub(*time_ms));
            }
        }
        Ok(())
    }
}
