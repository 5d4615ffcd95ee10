//! A reply's text. It shares large answers with the cache, since every follower asks for each block.

use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde_json::value::RawValue;
use std::convert::Infallible;
use std::sync::Arc;

/// A shorter answer is copied, which costs less than sending it as a piece of its own.
const SHARED_BYTES_MIN: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Reply {
    pieces: Vec<Bytes>,
    pieces_bytes: usize,
    /// What follows the pieces.
    tail: String,
}

struct Shared(Arc<RawValue>);

impl AsRef<[u8]> for Shared {
    fn as_ref(&self) -> &[u8] {
        self.0.get().as_bytes()
    }
}

impl Reply {
    pub fn bytes(&self) -> usize {
        self.pieces_bytes + self.tail.len()
    }

    pub fn push(&mut self, text: &str) {
        self.tail.push_str(text);
    }

    pub fn push_answer(&mut self, answer: &Arc<RawValue>) {
        if answer.get().len() < SHARED_BYTES_MIN {
            return self.push(answer.get());
        }
        self.pieces_bytes = self.bytes() + answer.get().len();
        self.pieces.push(std::mem::take(&mut self.tail).into());
        self.pieces.push(Bytes::from_owner(Shared(answer.clone())));
    }
}

impl IntoResponse for Reply {
    fn into_response(self) -> Response {
        let json = [(header::CONTENT_TYPE, "application/json")];
        if self.pieces.is_empty() {
            return (json, self.tail).into_response();
        }
        let length = [(header::CONTENT_LENGTH, self.bytes())];
        let pieces = self.pieces.into_iter().chain([self.tail.into()]).map(Ok::<_, Infallible>);
        (json, length, Body::from_stream(futures::stream::iter(pieces))).into_response()
    }
}
