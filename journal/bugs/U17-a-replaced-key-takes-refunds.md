# U17: A replaced key takes refunds

Status: open
Tests: none

A replaced key can still refund the account's timed-out deposits, and a stolen hot key can spend the fee for its own rotation.

A review of the project's own documents and journal found it admitted there. It was not reached: no fix has been tried, and no test shows it yet.
