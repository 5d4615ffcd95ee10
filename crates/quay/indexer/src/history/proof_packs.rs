//! Older proofs, of which neighbours share a certificate.
//!
//! A block mostly has a transfer or two, and its certificate is several times all else that they take.
//! A later block's certificate proves it as well, through the headers between them.

use std::collections::BTreeMap;

use quay_proof::{Certificate, CertifiedHeader, Hasher, Leaf};
use quay_state::{Blob, Digest, Header, Outcome, RequestId, codec};
use serde::{Deserialize, Serialize};
use sqlx::{AnyConnection, query, query_as};

use super::CertifiedOutcomes;
use crate::checksum::{compress, decompress, seal, unseal};
use crate::database::{Repeats, insert};
use crate::{Error, Index};

/// The most headers that sharing a certificate gives a proof.
const CHAIN_HEADERS_MAX: u64 = 64;
/// More headers than this between two proofs take more than a certificate does.
const BETWEEN_MAX: u64 = 6;
/// A block with more outcomes than this keeps their root, since each read would hash them all.
const REHASHED_OUTCOMES_MAX: usize = 16;
const BLANK: Digest = Digest([0; 32]);
/// A pack ends with the block that takes its proofs' rows past this, since a read unpacks them all.
const PACK_BYTES: i64 = 256 << 10;

/// Consecutive blocks, of which the last is certified.
#[derive(Serialize, Deserialize)]
struct Chain {
    /// What follows from the rest is blank: `parent` in all but the first, and `outcomes_root` where
    /// the outcomes are here and few.
    headers: Vec<Header>,
    certificate: Certificate,
    /// Those of each block that has a transfer, by height.
    outcomes: BTreeMap<u64, Vec<(RequestId, Outcome)>>,
}

impl Chain {
    fn proof_at(mut self, height: u64) -> Option<CertifiedOutcomes> {
        self.outcomes.contains_key(&height).then_some(())?;
        let mut parent = self.headers.first()?.parent;
        for header in &mut self.headers {
            let outcomes = self.outcomes.get(&header.height.0);
            let root = outcomes.filter(|_| header.outcomes_root == BLANK).map(|it| root_of(it));
            (header.parent, header.outcomes_root) = (parent, root.unwrap_or(header.outcomes_root));
            parent = header.digest();
        }
        let outcomes = self.outcomes.remove(&height)?;
        self.headers.retain(|header| header.height.0 >= height);
        let head = CertifiedHeader { header: self.headers.pop()?, certificate: self.certificate };
        Some(CertifiedOutcomes { ancestors: self.headers, head, outcomes })
    }

    /// The headers that lead from its end to `head`, if it is to share that one's certificate.
    fn way_to(
        &self,
        head: &CertifiedHeader,
        headers: &BTreeMap<u64, Header>,
    ) -> Option<Vec<Header>> {
        let (first, last) = (self.headers.first()?.height.0, self.headers.last()?.height.0);
        let end = head.header.height.0;
        let is_near =
            end < first + CHAIN_HEADERS_MAX && (last..=last + BETWEEN_MAX + 1).contains(&end);
        (is_near && head.certificate.epoch == self.certificate.epoch).then_some(())?;
        (last + 1..=end).map(|height| headers.get(&height).cloned()).collect()
    }
}

fn root_of(outcomes: &[(RequestId, Outcome)]) -> Digest {
    let leaves = outcomes.iter().map(|(id, outcome)| Leaf::new(&id.0, &codec::encode(outcome)));
    let leaves = BTreeMap::from_iter(leaves.map(|leaf| (leaf.path.0, leaf.value_hash.0)));
    Digest(nomt_core::update::build_trie::<Hasher>(0, leaves, |_| ()))
}

fn chains_of(proofs: Vec<(u64, CertifiedOutcomes)>, headers: &BTreeMap<u64, Header>) -> Vec<Chain> {
    let mut chains = Vec::<Chain>::new();
    for (height, CertifiedOutcomes { mut ancestors, head, outcomes }) in proofs {
        if let Some(chain) = chains.last_mut()
            && let Some(way) = chain.way_to(&head, headers)
        {
            chain.headers.extend(way);
            chain.certificate = head.certificate;
            chain.outcomes.insert(height, outcomes);
        } else {
            ancestors.push(head.header);
            let outcomes = [(height, outcomes)].into();
            chains.push(Chain { headers: ancestors, certificate: head.certificate, outcomes });
        }
    }
    for Chain { headers, outcomes, .. } in &mut chains {
        headers[1..].iter_mut().for_each(|header| header.parent = BLANK);
        for header in headers {
            let few = outcomes.get(&header.height.0).filter(|it| it.len() <= REHASHED_OUTCOMES_MAX);
            if few.is_some_and(|outcomes| root_of(outcomes) == header.outcomes_root) {
                header.outcomes_root = BLANK;
            }
        }
    }
    chains
}

impl Index {
    /// The outcomes of the block at `height`, if that has a transfer and this index executed it. A
    /// damaged row counts as none, so that the caller asks elsewhere.
    #[tasks::boxed]
    pub async fn outcomes_at(&self, height: u64) -> Result<Option<CertifiedOutcomes>, Error> {
        self.in_time(0, async { proof_at(&mut *self.readers.acquire().await?, height).await }).await
    }

    /// Packs the proofs of the oldest `blocks` that wait, or of fewer if they are large or a gap
    /// follows. Returns whether so many were waiting.
    pub(super) async fn pack_proofs(&self, blocks: usize) -> Result<bool, Error> {
        let mut write = self.begin().await?;
        let select = query_as(
            "SELECT height, headers.body, CAST(COALESCE(LENGTH(proofs.body), 0) AS BIGINT) \
             FROM headers LEFT JOIN proofs USING (height) ORDER BY height LIMIT $1",
        );
        let rows: Vec<(i64, Vec<u8>, i64)> =
            select.bind(blocks as i64).fetch_all(&mut *write).await?;
        if rows.len() < blocks {
            return Ok(false);
        }
        let first = rows[0].0;
        let (mut last, mut size_bytes, mut headers) = (first - 1, 0, BTreeMap::new());
        for (height, header, proof_bytes) in rows {
            if height > last + 1 || size_bytes > PACK_BYTES {
                break;
            }
            (last, size_bytes) = (height, size_bytes + proof_bytes);
            headers.extend(unseal(height as u64, &header).map(|it| (height as u64, it)));
        }
        let take =
            query_as("DELETE FROM proofs WHERE height BETWEEN $1 AND $2 RETURNING height, body");
        let mut proofs: Vec<(i64, Vec<u8>)> =
            take.bind(first).bind(last).fetch_all(&mut *write).await?;
        proofs.sort_unstable();
        let unsealed =
            |(height, body): &(i64, Vec<u8>)| Some((*height as u64, unseal(*height as u64, body)?));
        let chains = chains_of(proofs.iter().filter_map(unsealed).collect(), &headers);
        if !chains.is_empty() {
            let add = query("INSERT INTO proof_packs VALUES ($1, $2)").bind(last);
            add.bind(seal(last, &compress(&chains))).execute(&mut *write).await?;
        }
        let delete = query("DELETE FROM headers WHERE height BETWEEN $1 AND $2");
        delete.bind(first).bind(last).execute(&mut *write).await?;
        write.commit().await?;
        Ok(true)
    }
}

async fn proof_at(
    read: &mut AnyConnection,
    height: u64,
) -> Result<Option<CertifiedOutcomes>, Error> {
    let select = query_as("SELECT body FROM proofs WHERE height = $1").bind(height as i64);
    let row: Option<(Vec<u8>,)> = select.fetch_optional(&mut *read).await?;
    if let Some((body,)) = row {
        return Ok(unseal(height, &body));
    }
    let select = query_as(
        "SELECT last_height, body FROM proof_packs WHERE last_height >= $1 ORDER BY last_height LIMIT 1",
    );
    let row: Option<(i64, Vec<u8>)> = select.bind(height as i64).fetch_optional(read).await?;
    let chains =
        row.and_then(|(last, body)| decompress::<Vec<Chain>>(&unseal::<Blob>(last, &body)?));
    Ok(chains.into_iter().flatten().find_map(|chain| chain.proof_at(height)))
}

/// Stores the `headers` of blocks that are new to the index, which then wait to be packed, and those
/// of `proofs` that it lacks.
pub(super) async fn store_proofs(
    write: &mut AnyConnection,
    headers: &[Header],
    proofs: &[(u64, CertifiedOutcomes)],
) -> Result<(), Error> {
    let mut lacking = Vec::new();
    for (height, proof) in proofs {
        let is_new = headers.binary_search_by_key(height, |header| header.height.0).is_ok();
        if is_new || proof_at(write, *height).await?.is_none() {
            lacking.push((*height, seal(height, proof)));
        }
    }
    let headers = Vec::from_iter(headers.iter().map(|it| (it.height.0, seal(it.height.0, it))));
    for (table, rows) in [("proofs", lacking), ("headers", headers)] {
        insert(write, (table, 2, Repeats::Skipped), &rows, |row, (height, body)| {
            row.bind(*height as i64).bind(body.clone())
        })
        .await?;
    }
    Ok(())
}
