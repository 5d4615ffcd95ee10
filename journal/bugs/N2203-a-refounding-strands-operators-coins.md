# N2203: A refounding could strand an operator's fee or stake

Component: founding and recovery
Status: fixed
Tests: `an_unswept_fee_for_a_migration_goes_back_to_its_operator`, `recovery::refounding`

An independent review read three things.

- A fee for a migration is a deposit that only its operator's old node would refund. That node is stopped, so the fee stayed where it was, and `move` could wait for its Refund for good.
- A [returned stake](OT13-stake-frozen-by-a-refounding.md) couldn't be signed again once the books had closed, so a rise in fees held it.
- `move` passed over unsigned stakes in silence.

**Fix.** `sign` also signs each such fee's Refund, and `move` sends it. Both take the settled deed for those coins, and `top-up` changes its rate. `move` names each coin that it leaves. The tests came with the fix.

**Cost.** `sign` and `move` scan Keelchain's unspent outputs, and `move` may run on for two days.
