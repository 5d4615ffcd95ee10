# TC7: Found again ignores new terms

Status: open
Tests: none

A second `ferry ceremony found` ignores a new `--rescuer`, `--gift-units` or `--move-fee-rate`, and exits with 0.

An independent test showed it on the unchanged programs. It was not reached: no fix has been tried, and no test shows it yet.
