# U39: A lost refund stops the bridge

Status: open
Tests: none

After a deep reorg, a double-spent Refund or donation stops the bridge until it is refounded, though no coin is missing.

A review of the project's own documents and journal found it admitted there. It was not reached: no fix has been tried, and no test shows it yet.
