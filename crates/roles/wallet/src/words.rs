//! Reading a BIP 39 mnemonic as people write one down: on any number of lines, in any case, and
//! perhaps numbered.

use bip39::{Language, Mnemonic};

/// Why a text is not a mnemonic. No message repeats a word, since the rest of them may be right.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum WordsError {
    #[error("if the words are numbered, each must follow its own number, counted from 1")]
    Numbering,
    #[error("a wallet has 12, 15, 18, 21 or 24 words, and this has {0}")]
    Count(usize),
    #[error("word {0} is not in BIP 39's English list; check its spelling")]
    Word(usize),
    #[error("the words' checksum is wrong, so one of them is wrong or out of order")]
    Checksum,
}

/// The mnemonic that is all of `text`. A part of a mnemonic, or one that is read in the wrong order,
/// is another wallet's one time in 16. So no word is left out, and numbers decide the order.
pub fn mnemonic_in(text: &str) -> Result<Mnemonic, WordsError> {
    let text = text.to_lowercase();
    let words = in_order(tokens(&text)).ok_or(WordsError::Numbering)?;
    Mnemonic::parse_in_normalized(Language::English, &words.join(" ")).map_err(|it| match it {
        bip39::Error::BadWordCount(count) => WordsError::Count(count),
        bip39::Error::UnknownWord(index) => WordsError::Word(index + 1),
        _ => WordsError::Checksum,
    })
}

/// How many words `text` has, not counting their numbers.
pub(crate) fn count_in(text: &str) -> usize {
    tokens(text).iter().filter(|it| !is_number(it)).count()
}

/// The runs of letters and the runs of digits.
fn tokens(text: &str) -> Vec<String> {
    let characters = Vec::from_iter(text.chars());
    let kind = |it: &char| (it.is_alphabetic(), it.is_ascii_digit());
    let runs = characters.chunk_by(|one, next| kind(one) == kind(next));
    runs.filter(|run| kind(&run[0]) != (false, false)).map(String::from_iter).collect()
}

fn is_number(token: &str) -> bool {
    token.starts_with(|it: char| it.is_ascii_digit())
}

/// The words, sorted by their numbers if they have any: a card may list them in two columns.
fn in_order(tokens: Vec<String>) -> Option<Vec<String>> {
    if !tokens.iter().any(|it| is_number(it)) {
        return Some(tokens);
    }
    let numbered = tokens.chunks(2).map(|pair| match pair {
        [number, word] if !is_number(word) => Some((number.parse::<usize>().ok()?, word.clone())),
        _ => None,
    });
    let mut numbered = numbered.collect::<Option<Vec<_>>>()?;
    numbered.sort();
    (1..).zip(numbered).map(|(place, (number, word))| (place == number).then_some(word)).collect()
}
