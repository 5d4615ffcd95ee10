# TN8: The wallet service gave addresses of an outside signer that had signed no trial

Component: wallet service
Status: fixed
Tests: `no_address_depends_on_an_outside_signer_that_has_signed_no_trial`

An independent test started `serve` on a new `--signer` wallet. `deposit` refused to show an address, but the service gave customers theirs, and fixed that descriptor for good. If the device can't sign for a leaf, their timed-out deposits are lost.

**Cause.** The check was a method of the command line's session, which the service doesn't have.

**Fix.** The service refuses to start while its stored descriptor is the wallet's own and that is untried. The check comes before the descriptor is stored, so another can still be chosen. The test was seen to fail first. In the first case the service now refuses to start, which that script counts as a failed set-up.

**Cost.** Such a service needs one trial before it starts again, and so does one whose wallet is restored from its words. A descriptor of another wallet is still taken on trust, since nothing here could show a trial of it.
