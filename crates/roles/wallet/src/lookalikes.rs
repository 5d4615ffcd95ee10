//! Ids and references that look the same as others.
//!
//! A payment's key is a hash of its id's bytes, so an id that only looks like a paid one would be paid
//! again. Such ids are refused and never respelt, since Quay has keys for some that earlier releases
//! paid. `clients/typescript/src/quay/lookalikes.ts` has the same rules.

use icu_normalizer::ComposingNormalizerBorrowed;
use icu_properties::{
    CodePointMapData, CodePointSetData,
    props::{Dash, DefaultIgnorableCodePoint, GeneralCategory, Script},
};

/// Usual in invoices' numbers. NFKC would change these, but they don't look like what it makes of them.
const SIGNS: &str = "ªº¹²³¼½¾№™";

/// Why a name is refused. Each message follows the name's noun: "the id ...".
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Lookalike {
    /// It has an invisible character, or one that Unicode has a plainer form of.
    #[error("looks the same as {plain:?}, but differs at U+{:04X}; write it that way", u32::from(*at))]
    Spelling {
        /// Its [`plain_spelling`].
        plain: String,
        /// Its first character that differs from that.
        at: char,
    },
    /// One of its words has letters of two of the Latin, Greek and Cyrillic alphabets.
    #[error("mixes alphabets that look alike within a word, at U+{:04X}", u32::from(*.0))]
    Alphabets(char),
}

/// Fails if `name` could be taken for another that passes.
pub fn check(name: &str) -> Result<(), Lookalike> {
    let plain = plain_spelling(name);
    let mut expected = plain.chars();
    if let Some(at) = name.chars().find(|own| expected.next() != Some(*own)) {
        return Err(Lookalike::Spelling { plain, at });
    }
    let alphabet = |letter| {
        Some(CodePointMapData::<Script>::new().get(letter))
            .filter(|script| [Script::Latin, Script::Greek, Script::Cyrillic].contains(script))
    };
    let mut neighbours = name.chars().zip(name.chars().skip(1));
    match neighbours
        .find(|(one, next)| alphabet(*one).zip(alphabet(*next)).is_some_and(|(a, b)| a != b))
    {
        Some((one, next)) => Err(Lookalike::Alphabets(if one.is_ascii() { next } else { one })),
        None => Ok(()),
    }
}

/// `name` in Unicode's form NFKC, with nothing invisible, only ASCII's space and dash, and no space at
/// either end.
pub fn plain_spelling(name: &str) -> String {
    let is_invisible = |character| {
        let category = CodePointMapData::<GeneralCategory>::new().get(character);
        matches!(category, GeneralCategory::Control | GeneralCategory::Format)
            || CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
    };
    let visible = Vec::from_iter(name.chars().filter(|character| !is_invisible(*character)));
    let mut normal = String::new();
    for run in visible.chunk_by(|one, next| SIGNS.contains(*one) == SIGNS.contains(*next)) {
        match SIGNS.contains(run[0]) {
            true => normal.extend(run),
            false => normal.extend(
                ComposingNormalizerBorrowed::new_nfkc().normalize_iter(run.iter().copied()),
            ),
        }
    }
    let plain = normal.chars().map(|character| match character {
        _ if character.is_whitespace() => ' ',
        _ if CodePointSetData::new::<Dash>().contains(character) => '-',
        _ => character,
    });
    String::from_iter(plain).trim().to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The TypeScript client's tests read this file too.
    const CASES: &str = include_str!("../../../../clients/typescript/test/lookalikes.json");

    #[test]
    fn a_name_passes_only_if_it_looks_like_no_other() {
        let cases: Vec<(String, Option<String>)> = serde_json::from_str(CASES).unwrap();
        for (name, at) in cases {
            match (check(&name), at) {
                (Err(fault), Some(at)) => assert!(fault.to_string().contains(&at), "{fault}"),
                (verdict, at) => assert_eq!((verdict, at), (Ok(()), None), "{name:?}"),
            }
        }
    }
}
