# TY3: A refounding's later steps accept a deed whose funding was replaced

Component: founding and recovery
Status: fixed
Tests: `a_deed_whose_funding_is_bumped_is_refused_until_it_follows_and_keeps_its_other_changes`

An independent test of [TW5](TW5-a-bumped-funding-kills-the-deed.md)'s fix interrupted `found`, bumped the funding, and went on. `show` counted the dead funding's coins, everyone signed, and the vault moved. Only then did `move` fail, with no word of the way on. It showed 3 times of 3, and nothing was lost.

Only the genesis asked whether the funding was mined. Now every settlement refuses a funding whose coins another transaction has taken, and says to run `found` again. That is one more call to Keelchain.

On the old program the test failed at [TY2](TY2-found-overwrites-a-top-up.md)'s assertion, which comes first, so this one was not seen to fail.

The first case now stops early, at the new refusal of a replaced funding.
