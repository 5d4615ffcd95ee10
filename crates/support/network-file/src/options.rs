//! The options by which a command is told which bridge to use.

use std::{path::PathBuf, sync::Once};

use quay_state::{AccountAddress, AccountId};

use crate::public::Public;

/// A network file, and perhaps another Keelchain node.
#[derive(Debug, clap::Args)]
#[command(about = None)]
pub struct NetworkOptions {
    /// The bridge's public network file.
    #[arg(
        long,
        global = true,
        env = "FERRY_NETWORK",
        default_value = ".ferry/devnet/network.json"
    )]
    pub network: PathBuf,
    /// A Keelchain node to use in place of the one that the network file names.
    #[arg(long, global = true, value_name = "URL")]
    pub keelchain: Option<String>,
}

impl NetworkOptions {
    /// How an account is written on this network. Where there is no network file yet, it is written
    /// for a real one. So it is if the file can't be read, with a warning.
    pub fn address_of(&self, id: AccountId) -> AccountAddress {
        static WARNED: Once = Once::new();
        let public = Public::load(&self.network);
        if let Err(error) = &public
            && self.network.exists()
        {
            WARNED.call_once(|| {
                eprintln!("Warning: accounts are written for a real network, since {error:#}");
            });
        }
        AccountAddress::new(id, public.is_ok_and(|public| public.network.devnet))
    }

    /// The network file, with the Keelchain node that the user chose.
    pub fn load(&self) -> anyhow::Result<Public> {
        let public = Public::load(&self.network)?;
        Ok(Public {
            keelchain_url: self.keelchain.clone().unwrap_or(public.keelchain_url),
            ..public
        })
    }
}
