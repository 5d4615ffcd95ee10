//! The app's files. They are built from `clients/web` and committed, so that Rust is all that a
//! user needs.

use axum::Router;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use bitcoin::hashes::{Hash, sha256};

use crate::policy;

#[derive(Clone, Copy)]
struct File {
    path: &'static str,
    media_type: &'static str,
    bytes: &'static [u8],
    runs_wasm: bool,
}

macro_rules! file {
    ($path:literal, $name:literal, $media_type:literal) => {
        File {
            path: $path,
            media_type: $media_type,
            bytes: include_bytes!(concat!("../generated/", $name)),
            runs_wasm: false,
        }
    };
}

const FILES: [File; 9] = [
    file!("/", "index.html", "text/html; charset=utf-8"),
    file!("/app.js", "app.js", "text/javascript; charset=utf-8"),
    file!("/encryption.js", "encryption.js", "text/javascript; charset=utf-8"),
    File {
        runs_wasm: true,
        ..file!("/signing.js", "signing.js", "text/javascript; charset=utf-8")
    },
    file!("/wallycore.wasm", "wallycore.wasm", "application/wasm"),
    file!("/app.css", "app.css", "text/css; charset=utf-8"),
    file!("/icon.svg", "icon.svg", "image/svg+xml"),
    file!("/font.woff2", "font.woff2", "font/woff2"),
    file!("/licences.txt", "licences.txt", "text/plain; charset=utf-8"),
];

/// The page and all that it loads, under its content security policy.
pub fn files() -> Router {
    FILES.into_iter().fold(Router::new(), |router, file| {
        let tag = format!("\"{}\"", sha256::Hash::hash(file.bytes));
        router.route(file.path, get(async move |asked: HeaderMap| file.answer(&tag, &asked)))
    })
}

impl File {
    fn answer(self, tag: &str, asked: &HeaderMap) -> Response {
        let policy = match self.runs_wasm {
            true => policy::WASM_WORKER.to_owned(),
            false => policy::content_security_policy(asked),
        };
        let headers = [
            (header::CONTENT_TYPE, self.media_type),
            (header::CONTENT_SECURITY_POLICY, &policy),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::REFERRER_POLICY, "no-referrer"),
            (header::HeaderName::from_static("cross-origin-opener-policy"), "same-origin"),
            (header::CACHE_CONTROL, "no-cache"),
            (header::VARY, "cookie"),
            (header::ETAG, tag),
        ];
        if asked.get(header::IF_NONE_MATCH).is_some_and(|known| known == tag) {
            return (StatusCode::NOT_MODIFIED, headers).into_response();
        }
        (headers, self.bytes).into_response()
    }
}
