# U38: What a refounding can miss

Status: open
Tests: none

A refounding can miss a stopped sequencer's later blocks, strand a late Sweep's deposits, or return a cheat's bond.

A review of the project's own documents and journal found it admitted there. It was not reached: no fix has been tried, and no test shows it yet.
