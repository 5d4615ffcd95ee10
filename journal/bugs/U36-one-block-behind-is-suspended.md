# U36: One block behind is suspended

Status: open
Tests: none

A member that is one block behind can be suspended, and one that feigns lag delays every deposit by 40 s.

A review of the project's own documents and journal found it admitted there. It was not reached: no fix has been tried, and no test shows it yet.
