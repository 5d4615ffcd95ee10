# U40: What a captured quay can hide

Status: open
Tests: none

A captured Quay can hide lots from watchers, mint for a lot with no graph, or stop an operator with no alarm.

A review of the project's own documents and journal found it admitted there. It was not reached: no fix has been tried, and no test shows it yet.
