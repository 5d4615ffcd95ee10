# U43: An outside check was eased

Status: open
Tests: none

An outside check changed eight of its own rules, and nobody has reviewed that.

A review of the project's own documents and journal found it admitted there. It was not reached: no fix has been tried, and no test shows it yet.
