//! Keeping the `user:password@` of a URL out of messages and public files.

use reqwest::Url;

/// What is shown in place of a URL whose password can't be told from the rest.
pub const INVALID_URL: &str = "(an invalid URL)";

/// `url` as it may be shown.
pub fn without_login(url: &str) -> String {
    try_without_login(url).unwrap_or_else(|| INVALID_URL.to_owned())
}

/// `None` if there is no telling where its password ends. With an unescaped `#`, `/` or `?` in the
/// password, a URL can still parse: `ann:2024#x@node` has the host `ann`.
pub fn try_without_login(url: &str) -> Option<String> {
    if !url.contains('@') {
        return Some(url.to_owned());
    }
    let (scheme, rest) = url.split_once("://").unwrap_or(("http", url));
    let mut bare = Url::parse(&format!("{scheme}://{rest}")).ok()?;
    bare.set_username("").and(bare.set_password(None)).ok()?;
    let may_have_a_password = rest.rsplit_once('@').is_none_or(|(start, _)| start.contains(':'));
    (!(may_have_a_password && bare.as_str().contains('@'))).then(|| bare.into())
}
