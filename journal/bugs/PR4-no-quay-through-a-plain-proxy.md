# PR4: No quay through a plain proxy

Status: open
Tests: none

Rust programs can't reach Quay through a plain HTTP/1 proxy, and don't name that cause.

An independent test showed it on the unchanged programs. It was not reached: no fix has been tried, and no test shows it yet.
