# TX2: A later row's quote joins two rows, and a postal address is refused

Component: wallet service
Status: fixed
Tests: `a_quote_that_a_later_row_closes_joins_no_rows`, `a_cell_of_several_lines_that_is_quoted_rightly_is_read`

An independent test of [TV4](TV4-a-quote-swallows-short-rows.md)'s fix left a name's quote open, before a row with a quoted name. `pay-batch` paid the second row under the first one's id, with exit status 0. It showed 2 times of 2.
That fix also refused a valid cell that ends in the line `Springfield, IL, 62704`.

**Cause.** Swallowed rows were guessed from the width of a cell's later lines. But the cell holds the end of one row and the start of the next.

**Fix.** That guess is gone. The CSV library has no strict mode, so a cell with a line break must be in the file's text just as RFC 4180 would write it. The header is checked too, since it could swallow the first row.
Two stray quotes can make valid CSV, so such a cell is also refused if a valid payee and an amount are among its parts.

Both tests were seen to fail. The first case passes. An independent test then paid a file with 250 cells of several lines, and broke nothing.

**Cost.** A space after the closing quote of a cell of several lines is refused. So is a note of several lines that has an address and a number as whole parts. Valid CSV whose cell has swallowed only a mistyped address is read as it is written.
