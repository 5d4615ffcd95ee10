# TD5: A killed conversion and a start of the old release blocked the upgrade

Component: operating and upgrading
Status: fixed
Tests: `a_conversion_that_was_cut_short_at_any_step_is_finished_and_starts_no_node_meanwhile`

No release had this. An independent test of [the passage to rules 4](../rules-4.md) killed `ferryd upgrade` while no log was in place, and started b1c5baa3, which began new files. Both converting and undoing then took those for a backup that had been poured over the folder.

We had made this release keep out of such a folder, and forgot that the old one can't be told to. If a conversion was cut short, whatever is in place is now discarded for the files that were moved aside.

Since [rules 5](../rules-5.md) the new files come in before the old ones leave, and their names keep the old release out.
