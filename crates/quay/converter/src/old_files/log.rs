//! An old log of blocks.

use bitcoin::Amount;
use quay_proof::{Certificate, CertifiedHeader};
use quay_state::{AccountId, Action, Blob, Header, Outcome, Request, RequestId, Signature, codec};
use replica::CarriedBlock;
use store::{Store, Table};

use crate::{Error, OldFormat, to_rules_5};

const BLOCKS: Table = Table(1);
const HANDOVERS: Table = Table(2);

/// The header, the facts and the requests.
type Block<R> = (Header, Option<Blob>, Vec<R>);
/// A request of rules 2: the signer, nonce, fee, action, salt and signature.
type SaltedRequest = (AccountId, u64, Amount, Action, u32, Signature);

pub(super) fn handovers(log: &Store) -> Result<Vec<CertifiedHeader>, Error> {
    log.rows(HANDOVERS, &[]).map(|row| Ok(codec::decode(&row?.1)?)).collect()
}

/// Its blocks, up to the last certificate before each gap. Only damage leaves any after that.
pub(super) fn blocks(format: OldFormat, log: &Store) -> Result<Vec<CarriedBlock>, Error> {
    let (mut blocks, mut certified) = (Vec::<CarriedBlock>::new(), 0);
    for row in log.rows(BLOCKS, &[]) {
        let block = carried(format, &row?.1)?;
        if blocks.last().is_some_and(|last| last.header.digest() != block.header.parent) {
            blocks.truncate(certified);
        }
        if block.certificate.is_some() {
            certified = blocks.len() + 1;
        }
        blocks.push(block);
    }
    blocks.truncate(certified);
    Ok(blocks)
}

/// A block's encoding, and its certificate if it has one.
type Encoded = (Vec<u8>, Option<Certificate>);

/// The block at `height` in a log of version 2, unless an earlier upgrade carried it there.
pub(crate) fn whole_block(log: &Store, height: u64) -> Result<Option<Encoded>, Error> {
    let Some(row) = log.get(BLOCKS, &height.to_be_bytes())? else { return Ok(None) };
    let ((certificate, _, carried_ids), block) =
        codec::decode_prefix::<(_, Vec<Outcome>, Option<Vec<RequestId>>)>(&row)?;
    Ok(carried_ids.is_none().then(|| (block.to_vec(), certificate)))
}

fn carried(format: OldFormat, row: &[u8]) -> Result<CarriedBlock, Error> {
    let ((certificate, outcomes), rest) =
        codec::decode_prefix::<(Option<Certificate>, Vec<Outcome>)>(row)?;
    let (header, facts, ids) = match format {
        OldFormat::Version1 => {
            let (header, facts, requests): Block<SaltedRequest> = codec::decode(rest)?;
            (header, facts, requests.iter().map(salted_id).collect())
        }
        OldFormat::Version2 => {
            // A block that an earlier upgrade carried has its ids beside it.
            let (ids, (header, facts, requests)): (Option<Vec<RequestId>>, Block<Request>) =
                codec::decode(rest)?;
            (header, facts, ids.unwrap_or_else(|| requests.iter().map(Request::id).collect()))
        }
    };
    let facts = facts.map(to_rules_5::facts).transpose()?;
    Ok(CarriedBlock { header, facts, ids, outcomes, certificate })
}

fn salted_id((account, nonce, fee, action, salt, _): &SaltedRequest) -> RequestId {
    Request::salted_id(account, *nonce, *fee, action, *salt)
}
