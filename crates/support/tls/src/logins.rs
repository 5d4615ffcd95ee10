//! Keeping the `user:password@` of a URL out of messages and public files.

use reqwest::Url;

/// `url` as it may be shown. Nothing is shown of one that has a login and can't be parsed, since there
/// is no telling where its password ends.
pub fn without_login(url: &str) -> String {
    if !url.contains('@') {
        return url.to_owned();
    }
    let whole = if url.contains("://") { url.to_owned() } else { format!("http://{url}") };
    let bare = Url::parse(&whole).ok().and_then(|mut url| {
        url.set_username("").and(url.set_password(None)).ok()?;
        Some(url.into())
    });
    bare.unwrap_or_else(|| "(an invalid URL)".to_owned())
}
