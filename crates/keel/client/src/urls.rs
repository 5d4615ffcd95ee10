//! Where a Keelchain node is, and its password.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::net::SocketAddr;

/// One node's URL, or several with commas between them, the preferred one first. Each may have a
/// `user:password@`, or be just a host and a port.
///
/// It has no `Display`, and its `Debug` leaves logins out. Only serialising it shows them.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct NodeUrls {
    text: String,
    /// Whether it was cut from a list at a comma that may be part of a password.
    #[serde(skip)]
    is_hidden: bool,
}

impl NodeUrls {
    /// Each URL in the list. There is at least one.
    pub fn each(&self) -> Vec<Self> {
        let (mut urls, mut rest) = (Vec::<Self>::new(), self.text.trim().trim_end_matches(','));
        // A comma in a password ends nothing: what comes before it has no host and port yet.
        let is_whole =
            |url: &str| reqwest::Url::parse(&Self::from(url.trim()).with_login()).is_ok();
        while let Some(end) = (rest.match_indices(',').map(|(at, _)| at))
            .find(|&at| is_whole(&rest[..at]) || !rest[at..].contains('@'))
        {
            urls.push(rest[..end].trim().into());
            rest = &rest[end + 1..];
        }
        urls.push(rest.trim().into());
        let may_end_a_password = |url: &Self| url.has_login() && !url.text.contains("://");
        let is_hidden = self.is_hidden || urls[1..].iter().any(may_end_a_password);
        urls.into_iter().map(|url| Self { is_hidden, ..url }).collect()
    }

    /// The list as it may be shown or handed round.
    pub fn without_logins(&self) -> String {
        let shown = |url: &Self| match url.is_hidden {
            true => tls::INVALID_URL.to_owned(),
            false => tls::without_login(&url.text),
        };
        Vec::from_iter(self.each().iter().map(shown)).join(",")
    }

    /// Whether every URL is valid, and no part of a password could be read as a port, a path or another node.
    pub fn is_unambiguous(&self) -> bool {
        self.each().iter().all(|url| {
            reqwest::Url::parse(&url.with_login()).is_ok()
                && tls::try_without_login(&url.text).is_some_and(|it| !it.contains('@'))
                && !url.is_hidden
        })
    }

    /// Whether it holds a secret.
    pub fn has_login(&self) -> bool {
        self.text.contains('@')
    }

    /// What to call, if this is one URL.
    pub(crate) fn with_login(&self) -> String {
        if self.text.contains("://") { self.text.clone() } else { format!("http://{}", self.text) }
    }
}

impl fmt::Debug for NodeUrls {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.without_logins().fmt(formatter)
    }
}

impl From<&Self> for NodeUrls {
    fn from(urls: &Self) -> Self {
        urls.clone()
    }
}

macro_rules! from_text {
    ($($source:ty),*) => {$(
        impl From<$source> for NodeUrls {
            fn from(urls: $source) -> Self {
                Self { text: urls.to_string(), is_hidden: false }
            }
        }
    )*};
}

from_text!(&str, &String, String, SocketAddr);

#[cfg(test)]
mod tests {
    use super::NodeUrls;

    #[test]
    fn a_password_that_reads_as_something_else_is_noticed() {
        let spare = |password| NodeUrls::from(format!("node:1,http://ann:{password}@spare:2"));
        for password in ["2024#secret", "7/secret=", "/secret", "ab/secret", "12,secret", "p@ss,x"]
        {
            assert!(!spare(password).is_unambiguous(), "{password}");
        }
        for password in ["secret", "2024%23secret", "sec,r@t"] {
            assert!(spare(password).is_unambiguous(), "{password}");
        }
    }

    #[test]
    fn no_part_of_any_password_is_shown() {
        for (urls, shown) in [
            ("http://ann:secret@node:8332/", "http://node:8332/"),
            ("https://relay/a@b", "https://relay/a@b"),
            ("node:1, http://spare:2,", "node:1,http://spare:2"),
            ("ann:secret@node:1, https://bob:secret@spare", "http://node:1/,https://spare/"),
            ("http://ann:sec,r@t@node,spare:2", "http://node/,spare:2"),
            ("http://ann:sec/ret@node", "(an invalid URL)"),
        ] {
            assert_eq!(NodeUrls::from(urls).without_logins(), shown);
            assert_eq!(format!("{:?}", NodeUrls::from(urls)), format!("{shown:?}"));
        }
    }
}
