# K62: After three replacements, one absent or lost sequencer key holds up or ends claims on old lots

Status: open
Tests: none yet

## How it shows

Reasoned. A retired operator's key that is stolen later can also be sent credit.

## Cause

The keys are written into those outputs.

## What to try

Migration is the only way out. That nothing else helps has yet to be attacked.
