# U19: `ferry web` couldn't reach a replacement sequencer

Component: web app
Status: fixed
Tests: `the_way_to_a_seat_leads_to_the_sequencer_that_has_taken_it`

## How it showed

A review of the project's own documents found it admitted in the limits. Once the founders had all moved on, the page could reach no sequencer without a new network file.

## Cause

The page may call only its own origin, so it can't follow a seat to a new URL. Its server passed calls to the network file's URLs for good.

## Fix

The server keeps a client of Quay, which asks each node for handovers at the start and every 30 s, and checks them. A seat's path then leads to the URL that the committee signed.

## Cost

One small call to each node every 30 s.

## What was run

The test was seen to fail without the fix. It uses stand-ins that serve a real handover. It was not run through a replacement on real processes.
