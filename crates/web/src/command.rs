//! `ferry web`: the app from the user's own binary, so that no stranger serves the code that holds
//! the keys.

use std::net::SocketAddr;
use std::path::PathBuf;

use wallet::Public;

/// The arguments of `ferry web`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The bridge's public network file.
    #[arg(long, env = "FERRY_NETWORK", default_value = wallet::cli::NETWORK_FILE)]
    network: PathBuf,
    /// A Keelchain node to use in place of the one that the file names.
    #[arg(long, value_name = "URL")]
    keelchain: Option<String>,
    /// Where the app is served. Browsers keep a wallet for each address.
    #[arg(long, default_value = "127.0.0.1:7830")]
    listen: SocketAddr,
}

impl Arguments {
    /// Serves the app until SIGINT or SIGTERM.
    pub fn main(self) -> anyhow::Result<()> {
        let public = Public::load(&self.network)?.with_keelchain(self.keelchain);
        node::run(1, async |shutdown| {
            let listener = node::listen(self.listen)?;
            println!("The web app is at http://{}", listener.local_addr()?);
            let routes = crate::gateway(public.quay_urls.clone()).merge(crate::site(public));
            node::serve(listener, routes, shutdown).await;
            Ok(())
        })
    }
}
