//! One JSON-RPC call: its arguments, and its answer or the reason for none.

use crate::{NodeError, Rejection};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Bitcoin Core's error codes.
#[derive(Debug, Clone, Copy)]
pub(super) enum Code {
    Miscellaneous = -1,
    Type = -3,
    NotFound = -5,
    InvalidParameter = -8,
    Decode = -22,
    Verify = -25,
    Rejected = -26,
    AlreadyMined = -27,
    InvalidRequest = -32600,
    UnknownMethod = -32601,
    Parse = -32700,
}

#[derive(Debug, Serialize)]
pub(super) struct Fault {
    code: i32,
    message: String,
}

impl Code {
    pub fn because(self, message: impl ToString) -> Fault {
        Fault { code: self as i32, message: message.to_string() }
    }
}

impl From<Rejection> for Fault {
    fn from(rejection: Rejection) -> Self {
        let code = match rejection {
            Rejection::MissingInput(_) => Code::Verify,
            Rejection::AlreadyMined => Code::AlreadyMined,
            _ => Code::Rejected,
        };
        code.because(rejection)
    }
}

impl From<NodeError> for Fault {
    fn from(error: NodeError) -> Self {
        Code::Miscellaneous.because(error)
    }
}

/// A result already in JSON, so that a cached one is only copied.
pub(super) type Answer = Result<Arc<RawValue>, Fault>;

pub(super) fn answer(result: impl Serialize) -> Answer {
    let encoded = serde_json::value::to_raw_value(&result);
    encoded.map(Arc::from).map_err(|error| Code::Miscellaneous.because(error))
}

#[derive(Clone, Debug, Default, Deserialize)]
pub(super) struct Call {
    #[serde(default)]
    pub id: Value,
    pub jsonrpc: Option<String>,
    pub method: String,
    /// Kept as text, so that a list of hundreds of outputs is read straight into its type.
    params: Option<Box<RawValue>>,
    /// The length of its text.
    #[serde(skip)]
    pub bytes: usize,
}

impl Call {
    pub fn read(text: &str) -> serde_json::Result<Self> {
        Ok(Self { bytes: text.len(), ..serde_json::from_str(text)? })
    }

    /// An argument, given by place or by name.
    pub fn optional<T: DeserializeOwned>(
        &self,
        place: usize,
        name: &str,
    ) -> Result<Option<T>, Fault> {
        let Some(params) = self.params.as_deref().map(RawValue::get) else { return Ok(None) };
        let found: Result<Option<&RawValue>, _> = match params.starts_with('[') {
            true => serde_json::from_str(params).map(|all: Vec<_>| all.get(place).copied()),
            false => {
                serde_json::from_str(params).map(|mut all: BTreeMap<String, _>| all.remove(name))
            }
        };
        let found = found
            .map_err(|_| Code::InvalidRequest.because("params must be an array or an object"))?;
        let parsed = found.map_or(Ok(None), |text| serde_json::from_str(text.get()));
        parsed.map_err(|error| Code::Type.because(format!("`{name}`: {error}")))
    }

    pub fn required<T: DeserializeOwned>(&self, place: usize, name: &str) -> Result<T, Fault> {
        self.optional(place, name)?
            .ok_or_else(|| Code::InvalidParameter.because(format!("`{name}` is missing")))
    }

    /// Core takes a number or a boolean for these. Levels above 1 are not served.
    pub fn verbose(&self, place: usize, name: &str, default: bool) -> Result<bool, Fault> {
        match self.optional(place, name)? {
            None => Ok(default),
            Some(Value::Bool(verbose)) => Ok(verbose),
            Some(level) if level == 0 || level == 1 => Ok(level == 1),
            Some(_) => Err(Code::InvalidParameter.because(format!("`{name}` must be 0 or 1"))),
        }
    }
}
