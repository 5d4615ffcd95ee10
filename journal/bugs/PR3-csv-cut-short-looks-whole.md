# PR3: An export that fails half way looks complete

Component: API and Rust client
Status: fixed
Tests: `an_export_has_its_length_in_http_1_0`, `a_gateway_gives_an_export_its_length_in_http_1_0`

## How it showed

An independent test killed an indexer behind nginx during an export. `curl -f` succeeded with 200 rows of 6,000.

## Cause

nginx asks in HTTP/1.0, where a cut connection is also how an answer with no length ends.

## Fix

For HTTP/1.0, an indexer or `ferry web` gathers the export and sends it with its length. Refusing them all would have broken every default nginx, and a closing line every reader. An export also fails if its database goes back meanwhile.
The tests were seen to fail. The first case kills the indexer at the first byte, and by then the export is whole: it came whole five times of five. A copy that kills it 30 ms after the call passes.

## Cost

Over HTTP/1.0 an export takes memory, and one over 16 MiB is refused with the setting to change.

Rerun on the programs of `f72f98c4`, from that copy: `curl` failed with status 22, and had no rows. A second reader found the copy weaker evidence, since its kill comes at a fixed time.
