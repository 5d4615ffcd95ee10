//! Compiles the library that slows a node's syncs. It stands in for functions of the C library, so
//! it can't be part of a crate, and the harness carries it as bytes.

use std::env::var;
use std::error::Error;
use std::process::Command;

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=preload");
    let mut rustc = Command::new(var("RUSTC")?);
    rustc.args(["--edition=2024", "--crate-type=cdylib", "-O", "-Cstrip=symbols", "-Cpanic=abort"]);
    rustc.args(["--target", &var("TARGET")?, "--out-dir", &var("OUT_DIR")?]);
    let status = rustc.arg("preload/slow_syncs.rs").status()?;
    if status.success() { Ok(()) } else { Err(format!("rustc ended with {status}").into()) }
}
