//! Pins the layout of everything that is stored or hashed. The encoding is positional, so a change
//! of order or type makes one release misread another's bytes, and forks a running bridge.
//!
//! Layouts are read from the source, which reaches every variant and private type with no sample
//! of each. `passage::` in the cluster tests checks real bytes that the last release wrote.

use std::{fs, path::Path};

use quay_state::Digest;
use quote::ToTokens;
use syn::{Attribute, Fields, Item};
use walkdir::WalkDir;

/// Quay's rows, blocks and proofs, and the rows of nodes' own files. Paths start from `crates/`.
const SOURCES: [&str; 15] = [
    "protocol/params/src",
    "protocol/quay-proof/src",
    "protocol/quay-state/src",
    "protocol/signing/src",
    "protocol/tx-graph/src",
    "quay/converter/src/final_state.rs",
    "quay/indexer/src/history/entry.rs",
    "quay/indexer/src/history/records.rs",
    "quay/replica/src/log.rs",
    "roles/operator/src/decide",
    "roles/operator/src/process/signing_log.rs",
    "roles/operator/src/process/standing.rs",
    "roles/operator/src/process/standing",
    "roles/watcher/src/mirror.rs",
    "support/store/src",
];
const PINS: &str = "tests/pins.txt";

fn text(tokens: &impl ToTokens) -> String {
    tokens.to_token_stream().to_string().replace(' ', "")
}

fn named<'a>(attributes: &'a [Attribute], name: &'a str) -> impl Iterator<Item = String> {
    attributes.iter().filter(move |it| it.path().is_ident(name)).map(text)
}

fn fields(fields: &Fields) -> String {
    let field = |it: &syn::Field| {
        let name = it.ident.as_ref().map_or(String::new(), |name| format!("{name}: "));
        format!("{}{name}{}", String::from_iter(named(&it.attrs, "serde")), text(&it.ty))
    };
    Vec::from_iter(fields.iter().map(field)).join(", ")
}

/// The lines that pin `item`, if it has a part in an encoding.
fn layout(item: &Item) -> Option<Vec<String>> {
    let options = |attributes| {
        let is_encoded = named(attributes, "derive").any(|it| it.contains("erialize"));
        is_encoded.then(|| String::from_iter(named(attributes, "serde")))
    };
    Some(match item {
        Item::Struct(it) => {
            vec![format!("{}{} {{{}}}", it.ident, options(&it.attrs)?, fields(&it.fields))]
        }
        Item::Enum(it) => {
            let name = format!("{}{}", it.ident, options(&it.attrs)?);
            let variant = |(number, it): (usize, &syn::Variant)| {
                format!("{name} {number:02} {}({})", it.ident, fields(&it.fields))
            };
            it.variants.iter().enumerate().map(variant).collect()
        }
        Item::Type(it) if matches!(*it.ty, syn::Type::Tuple(_)) => {
            vec![format!("{} = {}", it.ident, text(&it.ty))]
        }
        Item::Const(it) if text(&it.ty) == "Table" => {
            vec![format!("{} = {}", it.ident, text(&it.expr))]
        }
        Item::Impl(it) if text(&it.trait_.as_ref()?.1).ends_with("Serialize") => {
            let code = Digest::of("pins", &text(it)).to_string();
            vec![format!("{} is encoded by hand: {}", text(&it.self_ty), &code[..16])]
        }
        _ => return None,
    })
}

/// The lines of `tables!`, each of which begins with its prefix.
fn tables(source: &str) -> impl Iterator<Item = String> {
    let lines = source.lines().skip_while(|it| *it != "tables! {").take_while(|it| *it != "}");
    let lines = lines.map(str::trim).filter(|it| it.starts_with(char::is_numeric));
    lines.map(|it| format!("table {it}"))
}

#[test]
fn every_stored_layout_is_as_it_was_pinned() {
    let (own, mut lines) = (Path::new(env!("CARGO_MANIFEST_DIR")), Vec::new());
    for entry in SOURCES.iter().flat_map(|it| WalkDir::new(own.join("../..").join(it))) {
        let path = entry.unwrap().into_path();
        if path.extension() == Some("rs".as_ref()) {
            let source = fs::read_to_string(path).unwrap();
            lines.extend(
                syn::parse_file(&source).unwrap().items.iter().filter_map(layout).flatten(),
            );
            lines.extend(tables(&source));
        }
    }
    lines.sort();
    if std::env::var_os("WRITE_PINS").is_some() {
        fs::write(own.join(PINS), lines.join("\n") + "\n").unwrap();
    }
    let pinned = fs::read_to_string(own.join(PINS)).unwrap();
    let gone = Vec::from_iter(pinned.lines().filter(|it| !lines.iter().any(|line| line == it)));
    let new = Vec::from_iter(lines.iter().filter(|it| !pinned.lines().any(|line| line == *it)));
    assert!(
        gone.is_empty() && new.is_empty(),
        "a stored layout has changed from {gone:#?} to {new:#?}. If that is meant, follow \
         docs/operating/upgrading.md#for-developers, and run this test with WRITE_PINS=1"
    );
}
