//! The arguments of `request` and `invoice`.

use std::{path::PathBuf, time::Duration};

use anyhow::Context;
use bitcoin::Amount;
use clap::{Args, Subcommand};
use quay_state::Invoice;

use super::amounts::parse_coins;
use crate::PaymentLink;

/// The arguments of `ferry wallet request`.
#[derive(Debug, Args)]
pub struct NewInvoice {
    /// Coins to ask for.
    #[arg(value_parser = parse_coins)]
    pub amount: Amount,
    /// For how long it can be paid, such as 15m, 2h or 30days. The most is 364 days.
    #[arg(long, value_name = "TIME", default_value = "24h", value_parser = humantime::parse_duration)]
    pub expires_in: Duration,
    /// Your name, for the payer's wallet to show. Only the link has it.
    #[arg(long)]
    pub label: Option<String>,
    /// What it is for, likewise.
    #[arg(long)]
    pub message: Option<String>,
    /// Leave out the Keelchain address, where nothing can stop a short, late or second payment.
    #[arg(long)]
    pub quay_only: bool,
    /// Draw the link's QR code even if standard error is no terminal.
    #[arg(long)]
    pub qr: bool,
}

/// What can be done with an invoice. INVOICE is its link, or its code.
#[derive(Debug, Subcommand)]
pub enum InvoiceCommand {
    /// Show the invoices that this wallet has made or paid, newest first.
    List {
        /// List the newest 1,000, and not only 20.
        #[arg(long)]
        all: bool,
    },
    /// Show what Quay proves of any invoice. It needs no wallet.
    Show {
        /// The link or the code.
        #[arg(value_parser = parse_invoice)]
        invoice: Invoice,
    },
    /// See to it that one of your invoices is never paid on Quay.
    Close {
        /// The link or the code.
        #[arg(value_parser = parse_invoice)]
        invoice: Invoice,
    },
    /// Save a proof that an invoice was paid on Quay, or never will be. It needs no wallet.
    Prove {
        /// The link or the code.
        #[arg(value_parser = parse_invoice)]
        invoice: Invoice,
        /// The new file.
        file: PathBuf,
    },
    /// Check such a proof. It needs no wallet.
    Check {
        /// The proof's file.
        file: PathBuf,
        /// Fail unless the proof is about this link or code.
        #[arg(value_parser = parse_invoice)]
        invoice: Option<Invoice>,
        /// Don't ask Quay who its sequencers are. Keys that it has retired could then forge a proof.
        #[arg(long)]
        offline: bool,
    },
}

fn parse_invoice(text: &str) -> anyhow::Result<Invoice> {
    text.parse::<PaymentLink>()?.invoice().context("that has no invoice in it")
}
