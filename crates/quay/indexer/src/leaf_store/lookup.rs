//! Finding a leaf by its crossing or by its account.
//!
//! A B-tree keyed by either would have a random page rewritten for each leaf. So new postings go into
//! one row, and once many wait, they are dealt into a row for each bucket. A lookup reads one bucket's
//! rows and the waiting ones.

use bitcoin::hashes::Hash;
use quay_state::AccountId;
use quay_state::bridge::{CrossingId, Cursor, Finished};
use sqlx::{SqliteConnection, query, query_scalar};

use crate::Error;

/// A year of the peak then leaves 7 MB in each bucket.
const BUCKETS: u64 = 512;
/// The bucket of the postings that have yet to be dealt.
const WAITING: i64 = -1;
/// Every lookup reads all that wait: up to 1.6 MB.
const WAITING_MAX: i64 = 1 << 16;

/// A pointer from a key to a leaf.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Posting {
    /// 64 bits of the crossing's id or of the account. Keys can collide, so a reader checks the leaf.
    key: u64,
    /// The leaf's place in its account's list. Deposits of one Keelchain block share a rank.
    pub rank: u64,
    pub leaf: u64,
}

fn first_bits(bytes: &[u8; 32]) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|nth| bytes[nth]))
}

pub(super) fn crossing_key(id: CrossingId) -> u64 {
    match id {
        CrossingId::Deposit(outpoint) => {
            first_bits(outpoint.txid.as_byte_array()).wrapping_add(outpoint.vout.into())
        }
        CrossingId::Withdrawal(id) => id.0,
    }
}

/// The key of the account's list that `cursor` is in.
pub(super) fn list_key(account: AccountId, cursor: Cursor) -> u64 {
    first_bits(&account.0) ^ u64::from(matches!(cursor, Cursor::Withdrawal(_)))
}

pub(super) fn rank_of(cursor: Cursor) -> u64 {
    match cursor {
        Cursor::Deposit(mined, _) => mined.0.into(),
        Cursor::Withdrawal(id) => id.0,
    }
}

impl Posting {
    /// The two that lead to the leaf with this number.
    pub(super) fn both(leaf: u64, crossing: &Finished) -> [Self; 2] {
        let cursor = crossing.cursor();
        [
            Self { key: crossing_key(cursor.id()), rank: 0, leaf },
            Self { key: list_key(crossing.account(), cursor), rank: rank_of(cursor), leaf },
        ]
    }
}

fn bucket_of(key: u64) -> i64 {
    (key % BUCKETS) as i64
}

/// A damaged row hides its leaves from lookups, and the caller then asks another node.
fn unpack(bodies: &[Vec<u8>]) -> impl Iterator<Item = Posting> {
    let rows = bodies.iter().flat_map(|body| body.as_chunks::<8>().0.as_chunks::<3>().0);
    rows.map(|fields| fields.map(u64::from_le_bytes)).map(|[key, rank, leaf]| Posting {
        key,
        rank,
        leaf,
    })
}

/// The fields have a fixed width, so that a lookup scans them with no decoding.
async fn insert(
    write: &mut SqliteConnection,
    bucket: i64,
    postings: &[Posting],
) -> Result<(), Error> {
    let fields =
        |posting: &Posting| [posting.key, posting.rank, posting.leaf].map(u64::to_le_bytes);
    let body = Vec::from_iter(postings.iter().map(fields)).into_flattened().into_flattened();
    let insert = query("INSERT INTO postings VALUES (?, ?, ?)").bind(bucket);
    insert.bind(postings.len() as i64).bind(body).execute(write).await?;
    Ok(())
}

pub(super) async fn add(write: &mut SqliteConnection, postings: &[Posting]) -> Result<(), Error> {
    insert(write, WAITING, postings).await?;
    let waiting = query_scalar("SELECT SUM(count) FROM postings WHERE bucket = ?").bind(WAITING);
    let waiting: i64 = waiting.fetch_one(&mut *write).await?;
    if waiting >= WAITING_MAX {
        let take = query_scalar("DELETE FROM postings WHERE bucket = ? RETURNING body");
        let mut buckets = vec![Vec::new(); BUCKETS as usize];
        for posting in unpack(&take.bind(WAITING).fetch_all(&mut *write).await?) {
            buckets[bucket_of(posting.key) as usize].push(posting);
        }
        for (bucket, postings) in (0..).zip(buckets) {
            insert(write, bucket, &postings).await?;
        }
    }
    Ok(())
}

/// The postings of `key`, highest rank first.
pub(super) async fn postings(read: &mut SqliteConnection, key: u64) -> Result<Vec<Posting>, Error> {
    let select = query_scalar("SELECT body FROM postings WHERE bucket IN (?, ?)");
    let bodies = select.bind(bucket_of(key)).bind(WAITING).fetch_all(read).await?;
    let mut found = Vec::from_iter(unpack(&bodies).filter(|posting| posting.key == key));
    found.sort_unstable_by(|one, other| other.cmp(one));
    // A page that was damaged and fetched again has its postings twice.
    found.dedup();
    Ok(found)
}
