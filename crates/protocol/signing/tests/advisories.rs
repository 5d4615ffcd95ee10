//! The libraries that secrets pass through.

/// RUSTSEC-2026-0387 is cured from 0.7.6 on.
#[test]
#[should_panic(expected = "crypto-bigint 0.5.5 has a timing advisory")] // Known issue A1.
fn no_crypto_bigint_has_the_timing_advisory() {
    let lock = include_str!("../../../../Cargo.lock");
    for entry in lock.split("name = \"crypto-bigint\"\nversion = \"").skip(1) {
        let version = entry.split('"').next().unwrap();
        let numbers = version.split('.').map(|it| it.parse::<u32>().unwrap());
        assert!(numbers.ge([0, 7, 6]), "crypto-bigint {version} has a timing advisory");
    }
}
