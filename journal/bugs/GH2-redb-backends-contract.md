# GH2: A backend broke redb's contract

Component: Storage and syncing
Status: fixed
Tests: none, since the code is gone

A review found that the store's overlay showed old bytes in a range that was cut and regrown, where redb demands zeros. Two tests showed that, and that a read past the end succeeded. No failure of a node was traced to either.
The overlay was mended, and then deleted with its last caller.

The review also noted that `pages.rs` unwinds through redb when a page has changed, where a backend should return an error. That stays, by reasoning and not by trial. After an error redb refuses every read, and reopening an unclosed file with a bad page
fails its repair, so one changed page would cost every row. redb tests that it survives unwinding, and the store abandons the database once it has copied the intact rows.
