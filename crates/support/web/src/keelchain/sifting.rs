//! Cutting the reply to a UTXO scan into pages, and filtering out its dust, as it arrives.
//!
//! Anyone can pay the announcement script, or a user's address, and Core's scan has neither pages
//! nor a least value. Unsifted, a few thousand outputs make a reply too large to pass on.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, BufReader, Read};

use bitcoin::{Amount, OutPoint, Txid};
use bytes::{Buf, Bytes};
use serde::de::{DeserializeSeed, Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value, json};
use tokio::runtime::Handle;
use tx_graph::RosterAnnouncement;

/// A scan's first outputs are passed on whatever they hold.
const UNSIFTED: usize = 1_000;
/// Later ones are dust below this, which is also the least deposit that is swept by default.
const SIFTED_VALUE_MIN: Amount = RosterAnnouncement::PRICE;
/// The outputs in one reply. Each takes up to about 450 bytes of its 2 MiB.
const PAGE: usize = 4_000;

/// The node's reply to one `scantxoutset`, of any length, with no more than the first of its dust. It
/// keeps the lowest outpoints above `after`. If there are more, `next_after` says where they begin.
pub(super) async fn sift(
    answer: reqwest::Response,
    after: Option<OutPoint>,
) -> anyhow::Result<Vec<u8>> {
    let arriving = Arriving { answer, runtime: Handle::current(), chunk: Bytes::new() };
    let work = move || {
        let mut reply = serde_json::Deserializer::from_reader(BufReader::new(arriving));
        Ok(serde_json::to_vec(&Sieve { after }.deserialize(&mut reply)?)?)
    };
    tokio::task::spawn_blocking(work).await?
}

/// Reads the reply, or the result in it, and passes on all of it but the list of outputs.
#[derive(Clone, Copy)]
struct Sieve {
    after: Option<OutPoint>,
}

impl<'de> DeserializeSeed<'de> for Sieve {
    type Value = Value;

    fn deserialize<D: Deserializer<'de>>(self, object: D) -> Result<Value, D::Error> {
        object.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Sieve {
    type Value = Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a reply to a scan")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<Value, A::Error> {
        let mut object = Map::new();
        while let Some(key) = fields.next_key::<String>()? {
            let is_sifted = key == "result" || key == "unspents";
            let mut value =
                if is_sifted { fields.next_value_seed(self)? } else { fields.next_value()? };
            if let Some(page) = value.as_array_mut().filter(|it| is_sifted && it.len() > PAGE) {
                page.truncate(PAGE);
                let last = &page[PAGE - 1];
                let next_after = json!({ "txid": last["txid"], "vout": last["vout"] });
                object.insert("next_after".into(), next_after);
            }
            object.insert(key, value);
        }
        Ok(object.into())
    }

    /// Keeps one output more than a page, which shows that another page follows.
    fn visit_seq<A: SeqAccess<'de>>(self, mut outputs: A) -> Result<Value, A::Error> {
        let (mut kept, mut seen) = (BTreeMap::new(), 0);
        while let Some(output) = outputs.next_element::<Value>()? {
            let Place { txid, vout } = Place::deserialize(&output).map_err(A::Error::custom)?;
            let outpoint = OutPoint { txid, vout };
            let is_dust = output["amount"].as_f64() < Some(SIFTED_VALUE_MIN.to_btc());
            if Some(outpoint) > self.after && (seen < UNSIFTED || !is_dust) {
                kept.insert(outpoint, output);
            }
            if kept.len() > PAGE + 1 {
                kept.pop_last();
            }
            seen += 1;
        }
        Ok(kept.into_values().collect())
    }
}

#[derive(Deserialize)]
struct Place {
    txid: Txid,
    vout: u32,
}

/// A reply's body, for a thread that may block.
struct Arriving {
    answer: reqwest::Response,
    runtime: Handle,
    chunk: Bytes,
}

impl Read for Arriving {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.chunk.is_empty() {
            match self.runtime.block_on(self.answer.chunk()).map_err(io::Error::other)? {
                Some(chunk) => self.chunk = chunk,
                None => return Ok(0),
            }
        }
        (&mut self.chunk).reader().read(buffer)
    }
}
