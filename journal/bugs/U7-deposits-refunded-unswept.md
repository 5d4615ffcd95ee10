# U7: Deposits refunded unswept

Status: open
Tests: none

Deposits were refunded unswept after a sequencer's replacement and around power cuts, which was never traced.

A review of the project's own documents and journal found it admitted there. It was not reached: no fix has been tried, and no test shows it yet.
