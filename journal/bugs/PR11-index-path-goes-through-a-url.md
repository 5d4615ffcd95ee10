# PR11: Index path goes through a url

Status: open
Tests: none

A relay can't open its index if `data_dir` has a percent escape, or `..` after a link.

An independent test showed it on the unchanged programs. It was not reached: no fix has been tried, and no test shows it yet.
