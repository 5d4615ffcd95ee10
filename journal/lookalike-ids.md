# Ids that look alike

A byte-order mark in front of an invoice's id [had it paid twice](bugs/VP2-invisible-character-makes-a-new-id.md). Pasted text brings zero-width and no-break spaces, word processors change hyphens to dashes, macOS decomposes accents, and input methods type full-width digits.

| | |
| --- | --- |
| Hash a normalised id | Quay has keys for ids that earlier releases hashed as they were, so every client would have to read two rows, and two releases could each pay one. Rust and each JavaScript engine would also have to agree on Unicode for good: a difference pays twice. |
| Only ASCII | Ids in other alphabets work today. |
| Unicode's skeletons of confusable text | They make `O` and `0` or `rn` and `m` one, which random ids need apart. JavaScript has none built in. |
| **Refuse what isn't in its plain form** | Chosen. The same bytes always have the same key, and if two Unicode versions differ, one client merely refuses. |

The plain form is NFKC, with nothing invisible, and only ASCII's space and dash. A word also may not mix Latin, Greek and Cyrillic letters. Rust uses ICU4X, which was in the build already, and TypeScript the engine's own tables. One file of cases tests both.

**A refusal could itself pay twice.** Someone whose paid id is refused would mend it, and pay again. So an id is refused only once Quay has proven that its key is unused, and the service refuses the plain spelling of an odd id that its database has paid.

What is left: `--id` and TypeScript keep only hashes, so they can't see that an earlier release paid an odd spelling of a plain id. A whole word in Cyrillic can still look like one in Latin.

Plain NFKC was a wrong guess: it refused `Nº 7`, which one of our own tests uses. Ten such signs, which look nothing like their NFKC forms, are left alone. Rarer ones are refused, with a message that gives the spelling to use.
