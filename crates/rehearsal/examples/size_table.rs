//! Prints `docs/transaction-sizes.md`.

fn main() -> Result<(), graph::Error> {
    print!("{}", rehearsal::size_table()?);
    Ok(())
}
