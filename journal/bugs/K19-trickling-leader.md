# K19: A leader that takes only a trickle of requests keeps its whole turn

Status: open
Tests: none yet

## How it shows

Reasoned. Three such turns in a row delay a request for 90 seconds.

## Cause

A turn ends early only if the oldest request of a queue is passed over.

## What to try

End it when any request has waited while blocks had room.
