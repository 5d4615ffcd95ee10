# TI7: Four small faults of the tools

Component: operating and upgrading
Status: fixed
Tests: `it_reports_another_bridges_copy_of_quay`, `it_reports_another_bridges_index`

An independent test ran the documented procedures, and found these.

- A deed of b1c5baa3's is refused, and the changelog didn't say so. It does now.
- `doctor` passes another bridge's `data_dir`, since it looked only at the release. It now checks a replica's certificate and a watcher's mark, and `it_reports_another_bridges_copy_of_quay` was seen to fail first. It checks an index's mark too.
- `accept --indexer` published a login, and a byte-order mark became part of a passphrase. Those are mended, under TF2 and N1701.
