//! People's text in a spreadsheet's cells.

/// Escapes text, such as a stranger's memo, so that a spreadsheet won't run it as a formula. Some split
/// it at semicolons, tabs and line breaks, so each piece is escaped. One that begins with `'` gets
/// another, so that dropping the first of each piece always restores it.
pub fn as_cell(text: &str) -> String {
    let is_risky = |it: char| "=+-@'\"".contains(it) || it.is_whitespace();
    let escape =
        |piece: &str| format!("{}{piece}", if piece.starts_with(is_risky) { "'" } else { "" });
    text.split_inclusive([';', '\t', '\r', '\n']).map(escape).collect()
}
