# TW1: A sequencer that took its seat by a replacement started beside its running twin

Component: rules
Status: fixed
Tests: `a_newcomers_twin_is_refused_though_its_state_is_from_before_the_seat`

An independent test started such a sequencer a second time, on an empty disk and a slow link. It stayed up 5 times of 5, and raised `key_in_use` only a minute later. A founder's twin was refused.

**Cause.** A node knows from the handovers that it has a seat, but the search for a twin looked its key up in the state. That was still the genesis, so nothing was searched for.

**Fix.** The search takes the seat from the handovers, as the engine does. An operator waits for a state that has its seat, so it had no such gap.

The test was seen to fail without the fix, and the first case now passes.

Its script was run again at 40797c81, when others tested these fixes, and passed. No further attack is on record.
