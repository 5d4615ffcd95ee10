# N2104: A hot key's `send all` is rejected

Component: wallet
Status: fixed
Tests: `a_hot_key_sends_all_but_what_its_replacement_costs`

An independent test gave the lead. No release had this.

**Cause.** Since [U17](U17-a-replaced-key-takes-refunds.md) a hot key must leave the fee for its own replacement, and `all` took no account of that.

**Fix.** For a hot key, `all` leaves that fee, in `withdraw` too. The test was written with the fix. It also shows that what is left pays for the rotation, to the unit.
