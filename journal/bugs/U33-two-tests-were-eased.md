# U33: Two tests were eased

Status: open
Tests: none

Two tests were eased after untraced failures: one retries shed calls, and one allows `quay_behind`.

A review of the project's own documents and journal found it admitted there. It was not reached: no fix has been tried, and no test shows it yet.
