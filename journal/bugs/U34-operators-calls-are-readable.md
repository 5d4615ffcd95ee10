# U34: Operators calls are readable

Status: open
Tests: none

Operators' calls to each other are signed, but not encrypted.

A review of the project's own documents and journal found it admitted there. It was not reached: no fix has been tried, and no test shows it yet.
