# U35: Nobody to vouch

Status: open
Tests: none

An operator on a lost or old disk, with nobody to vouch for it, is not repaid until its owner consents.

A review of the project's own documents and journal found it admitted there. It was not reached: no fix has been tried, and no test shows it yet.
