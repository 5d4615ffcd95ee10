# U44: Units and containers never ran

Status: open
Tests: none

The systemd units and the containers have never been run.

A review of the project's own documents and journal found it admitted there. It was not reached: no fix has been tried, and no test shows it yet.
