# W9: `encrypt` can leave a wallet's words in the clear

Component: wallet
Status: fixed
Tests: `encrypting_after_interrupted_commands_leaves_no_words_in_the_clear`, `encrypting_through_a_link_leaves_no_words_in_the_clear`

## How it showed

An independent review found the words in hidden files that interrupted commands had left, and in the real file after `encrypt` through a symbolic link.

## Cause

Each save went through a temporary file with a new name, and was renamed over the path as given.

## Fix

A save and the lock resolve the path first. Every draft has the one name `FILE.draft`, and is written under the lock, which making a wallet now takes too. So `encrypt`'s own save replaces any draft that was left.

## Cost

`new` and `restore` leave an empty `FILE.lock`, as other commands did. A copy or a hard link that the user made is as it was, which `encrypt` says.

## Review

An independent review read every path that saves the file, including those that let go of the lock while `encrypt` runs. Each reads the file again before it saves, so none writes the clear words back.
Hidden drafts that were left before this fix are not removed. No existing test was changed.
