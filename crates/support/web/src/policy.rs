//! The Content Security Policy: what the page may load, and whom it may talk to.
//!
//! It holds keys, so it talks to its own origin alone. The one exception is a Keelchain node that
//! its user has chosen. That choice comes in a cookie, which a link from elsewhere can't set.

use axum::http::{HeaderMap, header};

const CHOSEN_NODE_COOKIE: &str = "keelchain-origin=";
const FIXED: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    font-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; connect-src 'self'";
/// A worker is under the policy that came with its own script, so the page still can't compile anything.
pub(crate) const WASM_WORKER: &str =
    "default-src 'none'; script-src 'wasm-unsafe-eval'; connect-src 'self'";

pub(crate) fn content_security_policy(asked: &HeaderMap) -> String {
    chosen_origin(asked).map_or_else(|| FIXED.to_owned(), |origin| format!("{FIXED} {origin}"))
}

fn chosen_origin(asked: &HeaderMap) -> Option<&str> {
    let lines = asked.get_all(header::COOKIE).iter().filter_map(|line| line.to_str().ok());
    let mut cookies = lines.flat_map(|line| line.split(';'));
    let origin = cookies.find_map(|cookie| cookie.trim().strip_prefix(CHOSEN_NODE_COOKIE))?;
    let host = origin.strip_prefix("http://").or_else(|| origin.strip_prefix("https://"))?;
    // Anything else could be a wildcard, or start another directive.
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b".-:".contains(&byte);
    (!host.is_empty() && host.bytes().all(is_plain)).then_some(origin)
}
