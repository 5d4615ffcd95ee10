# N2503: A node that refuses a folder of rules 3 changes the bytes of its files

Component: operating and upgrading
Status: fixed
Tests: `that_refusal_names_both_versions_and_touches_no_file`, `a_newer_index_is_refused_with_both_versions_and_a_remedy`

An independent test started this release on an unconverted folder. The refusal named no versions, and the `.redb` files' hashes changed, though the folder still converted. A newer index was refused with no remedy.

Both messages now name the versions and the remedy. Each test was seen to fail on that first.

The bytes changed because the rules' version is a row, and the store writes to a file as it opens it. Opening it read-only would not do: redb refuses that for a file that needs repair, and all nine logs that b1c5baa3 stored have that flag set.

**Fix.** The row is first read through an overlay, which keeps the repair's writes in memory. The test had been expected to fail, and passes unchanged. A log that is damaged is still mended before it is refused.

**Cost.** One more reading of the log at each start, only on a bridge that an earlier release founded, and only in a folder with no `final-state`.

An independent test attacked the fix in four roles, and with 297 starts on a damaged log. It held.
