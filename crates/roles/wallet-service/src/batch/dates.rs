//! Telling which ids a spreadsheet would take for dates, or has written as dates.

/// As spreadsheets shorten them in English, German, French, Spanish and Dutch.
const MONTHS: &str = "jan feb mar apr may jun jul aug sep oct nov dec mrz mär mai okt dez janv févr \
                      mars avr juin juil août sept déc ene abr ago dic mrt mei";

/// Each language saves a date in its own way, so an id is refused before its first use too.
pub(super) fn is_like_a_date(id: &str) -> bool {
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
