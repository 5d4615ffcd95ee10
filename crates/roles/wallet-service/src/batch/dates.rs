//! Telling which ids a spreadsheet would take for dates, times or numbers, or has written as those.

/// As spreadsheets shorten them in English, German, French, Spanish and Dutch.
const MONTHS: &str = "jan feb mar apr may jun jul aug sep oct nov dec mrz mär mai okt dez janv févr \
                      mars avr juin juil août sept déc ene abr ago dic mrt mei";

/// Each language saves these in its own way, so an id is refused before its first use too.
pub(super) fn may_be_rewritten(id: &str) -> bool {
    let id = &id.to_lowercase().replace(|it: char| it.is_numeric() && !it.is_ascii(), "1");
    // An apostrophe marks a cell as text, and a file of results has one before what looks like a formula.
    let is_marked = id.split(';').any(|it| it.starts_with('\''));
    is_marked
        || id.starts_with('=')
        || ["true", "false"].contains(&&**id)
        || is_like_a_number(id)
        || is_like_a_time(id)
        || is_like_a_date(id)
}

fn is_like_a_number(id: &str) -> bool {
    let bare = id.trim_matches(|it| "+-()%$€£¥ ".contains(it)).replace(['.', ',', ' '], "");
    bare.starts_with(|it: char| it.is_ascii_digit()) && bare.parse::<f64>().is_ok()
}

/// With or without a date before it.
fn is_like_a_time(id: &str) -> bool {
    let mut words = id.split(|it: char| !it.is_alphabetic()).filter(|it| !it.is_empty());
    id.starts_with(|it: char| it.is_ascii_digit() || it == '-')
        && (id.contains(':') || id.ends_with("am") || id.ends_with("pm"))
        && words.all(|word| MONTHS.split(' ').chain(["t", "z", "am", "pm"]).any(|it| it == word))
}

fn is_like_a_date(id: &str) -> bool {
    let is_digits = |text: &str| text.bytes().all(|it| it.is_ascii_digit());
    let number = |text: &str| text.parse::<u32>().ok().filter(|_| is_digits(text));
    let is_named = |part: &str| MONTHS.split(' ').any(|it| it == part.to_lowercase());
    let is_month = |part: &str| part.len() <= 2 && matches!(number(part), Some(1..=12));
    let is_short_or_year =
        |part: &str| matches!((part.len(), number(part)), (1 | 2, Some(_)) | (4, Some(1900..)));
    let parts = Vec::from_iter(id.split(['-', '.', '/', ' ']).filter(|it| !it.is_empty()));
    id.split('/').all(is_digits)
        || matches!(parts.len(), 2 | 3)
            && parts.iter().all(|it| is_short_or_year(it) || is_named(it))
            && parts.iter().any(|it| is_month(it) || is_named(it))
}
