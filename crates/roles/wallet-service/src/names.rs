//! What may be an idempotency key, a reference or a URL.

use anyhow::ensure;

pub(crate) const NAME_BYTES_MAX: usize = 200;
const URL_BYTES_MAX: usize = 500;

/// Checks a key or a reference, which is called `what` in the error.
pub(crate) fn check_name(what: &str, name: &str) -> anyhow::Result<()> {
    ensure!(
        (1..=NAME_BYTES_MAX).contains(&name.len())
            && !name.contains(char::is_control)
            && name.trim() == name,
        "{what} takes 1 to {NAME_BYTES_MAX} bytes, on one line, with no space at either end"
    );
    Ok(())
}

/// The further check of one that is not in use yet: it must not merely look like another.
pub(crate) fn check_new_name(what: &str, name: &str) -> anyhow::Result<()> {
    wallet::lookalikes::check(name).map_err(|fault| anyhow::anyhow!("{what} {fault}"))
}

/// Checks a URL that a payer's browser is sent to.
pub(crate) fn check_url(what: &str, text: &str) -> anyhow::Result<()> {
    let url = reqwest::Url::parse(text).ok().filter(|_| !text.contains(char::is_control));
    ensure!(
        text.len() <= URL_BYTES_MAX
            && url.is_some_and(|url| matches!(url.scheme(), "http" | "https")),
        "{what} must be an http:// or https:// URL of at most {URL_BYTES_MAX} bytes"
    );
    Ok(())
}
