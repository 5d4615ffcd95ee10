//! Bitcoin Core's cookie authentication. A password needs nothing here: it is part of the URL.

use crate::Error;
use reqwest::Url;
use std::net::IpAddr;
use std::path::PathBuf;

/// The variable of the environment that names the cookie file.
pub(crate) const COOKIE_VARIABLE: &str = "KEELCHAIN_COOKIE_FILE";

/// The file that holds a node's `user:password`, if its calls need one.
#[derive(Debug, Clone)]
pub struct Cookie(Option<PathBuf>);

impl Cookie {
    /// The file that the environment names, for the node at `url`.
    pub fn from_environment(url: &str) -> Self {
        Self::new(url, std::env::var_os(COOKIE_VARIABLE).map(user_files::typed_path))
    }

    /// Only a node on this machine gets a cookie: a URL may come from a stranger's `network.json`.
    /// Nor does one whose URL has a login of its own.
    pub(crate) fn new(url: &str, file: Option<PathBuf>) -> Self {
        let is_loopback = |host: &str| {
            let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
            host == "localhost" || address.is_ok_and(|it| it.is_loopback())
        };
        let is_local = Url::parse(url).is_ok_and(|url| url.host_str().is_some_and(is_loopback));
        Self(file.filter(|_| is_local && !url.contains('@')))
    }

    /// Its user and password. It is read each time, since a node writes a new one at each start.
    pub(crate) fn read(&self) -> Result<Option<(String, String)>, Error> {
        let Some(file) = &self.0 else { return Ok(None) };
        let unusable = |why: String| Error::Login(format!("{}: {why}", file.display()));
        let text = user_files::read_text(file).map_err(|error| unusable(error.to_string()))?;
        let (user, password) =
            text.trim().split_once(':').ok_or_else(|| unusable("no `user:password`".into()))?;
        Ok(Some((user.to_owned(), password.to_owned())))
    }
}

#[cfg(test)]
mod tests {
    use super::Cookie;

    #[test]
    fn a_cookie_never_leaves_the_machine() {
        let is_sent = |url| Cookie::new(url, Some(".cookie".into())).0.is_some();
        assert!(
            ["http://127.0.0.1:1", "http://[::1]:1", "http://localhost"].into_iter().all(is_sent)
        );
        let others = ["https://relay.example/keelchain", "http://localhost@relay.example"];
        assert!(!others.into_iter().any(is_sent));
    }
}
