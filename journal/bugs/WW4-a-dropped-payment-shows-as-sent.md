# WW4: A dropped payment shows as sent

Status: open
Tests: none

The web wallet shows a dropped Keelchain payment as sent, and keeps no record of one that is given up.

An independent test of the web pages saw it in a browser. It was not reached: no fix has been tried, and no test shows it yet.
