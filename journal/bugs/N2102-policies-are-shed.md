# N2102: Overload also sheds changes of policy and closings of keys

Status: open
Tests: `a_change_of_policy_is_never_shed`, which is expected to fail

Promise 20 lists what overload sheds, and an independent review of the promises noted that the list is short.

**Cause.** Every paying request needs room in some share. A closing takes the transfers', and a change of policy the withdrawals'.

Anyone with coins can send any number of either, so a node that never shed them could be exhausted, against promise 22. We see no fix for that, and nobody has yet tried to refute this.
A share of their own was not built. It would keep a flood of withdrawals from delaying a rotation, but not a flood of policies.
