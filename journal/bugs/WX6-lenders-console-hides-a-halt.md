# WX6: A lender's console hid a halt

Component: web app
Status: fixed
Tests: `a console shows its books to whoever has its token, and to nobody else`

## How it showed

An independent test of the web pages stopped Quay. The console said "It is lending", over an alarm's raw name. At a phone's width, a failed export seemed to do nothing.

## Cause

The standing came from Quay's last state alone. The export's error was written at the top of a long page.

## Fix

While `quay_stalled` is raised a lender is "not lending", and both consoles begin their warnings in plain words. A failed export scrolls to its error.

## What was run

The browser test was seen to fail at the warning, so its later steps were not seen to fail.
