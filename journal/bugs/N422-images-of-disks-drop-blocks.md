# N422: Sequencers on old images of their disks drop confirmed blocks

Status: open
Tests: `an_image_that_the_node_has_outrun_is_not_the_original`, which is expected to fail

## How it showed

An independent review moved all four sequencers' folders aside, ran on from copies, and had a payment confirmed. It then killed them and moved the old folders back, with every other node down.
Quay went on after 2 s without the payment, with no alarm and no consent. A virtual machine's snapshot does the same (reasoned). With 12 sequencers it takes six.

## Cause

An image keeps inodes and birth times, so its [mark](../original-folders.md) is true. It is just what a power cut at that moment would have left.
A start asks each member once, so a holder must be up then. Release bb0feab3 gave one 5 s to appear.

## What would cure it

Nothing on the disk can. It takes a counter that an image doesn't hold, such as a TPM's, or owners' consent after every power cut of a quorum. Until then, delete `engine.v1/original/` after restoring an image.
