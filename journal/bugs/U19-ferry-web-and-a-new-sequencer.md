# U19: Ferry web and a new sequencer

Status: open
Tests: none

`ferry web` can't reach a replacement sequencer without a new network file.

A review of the project's own documents and journal found it admitted there. It was not reached: no fix has been tried, and no test shows it yet.
