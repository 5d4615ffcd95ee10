//! Cutting the reply to a UTXO scan into pages, as it arrives.
//!
//! Anyone can pay the announcement script, or a user's address, and Core's scan has neither pages
//! nor a least value. A few thousand outputs make a reply too large to pass on whole.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, BufReader, Read};

use bitcoin::{OutPoint, Txid};
use bytes::{Buf, Bytes};
use serde::de::{DeserializeSeed, Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value, json};
use tokio::runtime::Handle;

/// The outputs in one reply. Each takes up to about 450 bytes of its 2 MiB.
const PAGE: usize = 4_000;

/// A scan's third parameter, which asks for a later page. Core doesn't have it.
#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Cursor {
    txid: Txid,
    vout: u32,
    /// Outputs of fewer coins are left out, so that a flood of dust needn't be read to its end.
    #[serde(default)]
    amount_min: f64,
}

/// One page of the node's reply to a `scantxoutset` of any length: the lowest outpoints above `after`.
/// If there are more, `next_after` says where they begin.
pub(super) async fn page_of(
    answer: reqwest::Response,
    after: Option<Cursor>,
) -> anyhow::Result<Vec<u8>> {
    let arriving = Arriving { answer, runtime: Handle::current(), chunk: Bytes::new() };
    let work = move || {
        let mut reply = serde_json::Deserializer::from_reader(BufReader::new(arriving));
        Ok(serde_json::to_vec(&Pager { after }.deserialize(&mut reply)?)?)
    };
    tokio::task::spawn_blocking(work).await?
}

/// Reads the reply, or the result in it, and passes on all of it but the list of outputs.
#[derive(Clone, Copy)]
struct Pager {
    after: Option<Cursor>,
}

impl<'de> DeserializeSeed<'de> for Pager {
    type Value = Value;

    fn deserialize<D: Deserializer<'de>>(self, object: D) -> Result<Value, D::Error> {
        object.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Pager {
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
            let value = match key.as_str() {
                "result" => fields.next_value_seed(self)?,
                "unspents" => {
                    let (page, next_after) =
                        fields.next_value_seed(Page::after(self.after))?.finish();
                    object.extend(next_after.map(|it| ("next_after".into(), it)));
                    page.into()
                }
                _ => fields.next_value()?,
            };
            object.insert(key, value);
        }
        Ok(object.into())
    }
}

/// The lowest outpoints above `after`, of all the outputs that it is offered.
pub(super) struct Page<T> {
    after: Option<Cursor>,
    /// Up to one output more than a page, which shows that another page follows.
    kept: BTreeMap<OutPoint, T>,
}

impl<T> Page<T> {
    pub(super) fn after(after: Option<Cursor>) -> Self {
        Self { after, kept: BTreeMap::new() }
    }

    pub(super) fn offer(&mut self, outpoint: OutPoint, coins: f64, output: T) {
        let is_wanted = |Cursor { txid, vout, amount_min }| {
            outpoint > OutPoint { txid, vout } && coins >= amount_min
        };
        if self.after.is_none_or(is_wanted) {
            self.kept.insert(outpoint, output);
        }
        if self.kept.len() > PAGE + 1 {
            self.kept.pop_last();
        }
    }

    /// The outputs, and the reply's `next_after` if there are more.
    pub(super) fn finish(self) -> (Vec<T>, Option<Value>) {
        let last = self.kept.keys().nth(PAGE - 1).filter(|_| self.kept.len() > PAGE);
        let next_after = last.map(|it| json!({ "txid": it.txid, "vout": it.vout }));
        (self.kept.into_values().take(PAGE).collect(), next_after)
    }
}

impl<'de> DeserializeSeed<'de> for Page<Value> {
    type Value = Self;

    fn deserialize<D: Deserializer<'de>>(self, outputs: D) -> Result<Self, D::Error> {
        outputs.deserialize_seq(self)
    }
}

impl<'de> Visitor<'de> for Page<Value> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a list of outputs")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut outputs: A) -> Result<Self, A::Error> {
        while let Some(output) = outputs.next_element::<Value>()? {
            let Place { txid, vout } = Place::deserialize(&output).map_err(A::Error::custom)?;
            self.offer(OutPoint { txid, vout }, output["amount"].as_f64().unwrap_or(0.0), output);
        }
        Ok(self)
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
