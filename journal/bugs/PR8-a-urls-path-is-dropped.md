# PR8: A urls path is dropped

Status: open
Tests: none

Rust programs drop the path of a Quay URL, and say that Quay doesn't answer.

An independent test showed it on the unchanged programs. It was not reached: no fix has been tried, and no test shows it yet.
