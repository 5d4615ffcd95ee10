# N2503: A node that refuses a folder of rules 3 changes the bytes of its files

Status: open
Tests: `that_refusal_names_both_versions_and_touches_no_file` (expected to fail), `a_newer_index_is_refused_with_both_versions_and_a_remedy`

An independent test started this release on an unconverted folder. The refusal named no versions, and the `.redb` files' hashes changed, though the folder still converted. A newer index was refused with no remedy.

Both messages now name the versions and the remedy. Each test was seen to fail on that first.

The bytes change because the rules' version is a row, and the store writes to a file as it opens it. Opening it read-only first has not been tried. It would not do for a file that a crash has left to be repaired.
