# N2100: The last release's deed is refused

Component: founding and recovery
Status: fixed
Tests: `an_earlier_releases_deed_gives_the_genesis_that_it_gave_then`

An independent review of the promises noted that an upgrade "loses nothing", and that a member is restored from the deed, while each release refused the one before's.

**Cause.** A release could make a genesis only under its own rules ([N178](N178-deed-without-its-rules.md)).

**Fix.** A founding under rules 3 has today's rows but for the one that names the rules. So `ceremony accept` now makes that genesis again, and the test holds it to the bytes that b1c5baa3 wrote. It came with the fix.

A refounding's deed from b1c5baa3 is still refused, since its genesis follows from books that have been corrected since. So is any deed from bb0feab3, whose rows were different. Both messages say to copy another member's genesis.

**Cost.** The code must keep a founding's rows as rules 3 had them, or refuse that deed again. The test shows which.
