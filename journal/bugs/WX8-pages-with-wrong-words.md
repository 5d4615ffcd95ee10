# WX8: Pages with wrong words

Status: open
Tests: none

Pages forget reorgs at a restart, and call a cancelled withdrawal reclaimed.

An independent test of the web pages saw it in a browser. It was not reached: no fix has been tried, and no test shows it yet.
