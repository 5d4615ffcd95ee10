# GE2: A deposit loses 59% to a fee that the wallet didn't show

Component: Rules
Status: fixed
Tests: `a_small_deposit_waits_out_a_fee_spike_while_a_large_one_crosses`, `when_a_stuck_sweeps_small_deposits_reach_their_caps_a_large_one_outbids_it_and_they_wait`, `a_sweep_at_the_cap_is_signed_and_one_unit_more_gets_no_signature_of_any_kind`, `a_deposit_shows_what_will_arrive_and_is_held_and_refunded_under_any_cap`

## How it showed

An independent test paid 0.001 coin to a deposit address at 30 times normal fees, and 41,287 units were minted. At 10 times it lost 20%. Before paying, `ferry wallet deposit` said only "less the miners' fee".

## Cause

Quay swept any deposit whose Sweep cost under 75% of it, which no document said. No signer checked even that, so a captured Quay could give a whole deposit to miners.

## Fix

An address commits to a cap, which is 10% by default. Quay holds a deposit back while fees are over it, and each signer checks it. Wallets show what will arrive, and ask again above 5%. See [an address's terms](../deposit-terms.md).
