# M2: a comment chose the main node, and a property swallowed the next statement

Found by model-run outside testing of 0.4.0. With `--verified-with jkind`, `(*%MAIN*)` in a draft node made that the main one, and green was saved on an
occupied track. `--%PROPERTY ok` with no `;` took the next equation of a frame block with it, or an `assert`.

## Cause

The lexer took Kind 2's spellings of marks under every reading. In JKind's grammar every `(* *)` is a comment, and so is every `--` that no `%` follows.
Annotations were dropped up to the next `;` unread.

## Fix

We read the lexers of both provers again, and listed all that the front end skips.

| Text | Was | Is |
|---|---|---|
| `(*%MAIN*)`, `--!MAIN`, `--!PROPERTY`, `(*@contract` | marks for all | comments for JKind. With no prover named, refused where that changes the main node or hides code. |
| `--!MAIN: false;` and code after it | a comment to the end of the line | ends at its `;`, as in Kind 2 |
| a property, a `check`, a refinement, an equation with an unsupported construct, a constant or type that does not parse | skipped to the next `;` | refused if a statement begins inside it |
| `check (a;` | skipped to `tel` | refused |

Parsing properties with the real parser was the obvious fix. It would still need a fallback for quantifiers and all else that is not implemented, and
it notes array spellings and subranges as it goes, which decide other refusals. So one small check looks at the skipped tokens, for a word that can
only begin a statement, or an operand that follows a whole operand. `check ok else y = 1;` was the case that we missed at first: it needs a count of
open choices. An outside check then found `from, to = ...`, whose first name is a word of Kind 2's properties, and `ok (a, b) = ...` on one line, which
reads as a call unless one knows the nodes' names.

`check` gave the same exit code as 0.4.0 on 1,148 models, Kind 2's own tests and the corpus, under three readings, but for one. That has a
`(*%MAIN*)`-style mark on a node that is not the last, and now needs its prover named. JKind itself was not run.

Tests: `crates/model/reference/tests/provers/marks.rs`. Runs of 0.4.0 [keep their meaning](h10-upgrade-changes-meaning.md).
