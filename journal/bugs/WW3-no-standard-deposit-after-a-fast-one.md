# WW3: No standard deposit after a fast one

Status: open
Tests: none

After a fast deposit, an empty account can't make a standard one in the web wallet.

An independent test of the web pages saw it in a browser. It was not reached: no fix has been tried, and no test shows it yet.
