# A manual of a third of the length

Area: tools. Kind: decision. State: current.

**The problem.** The manual had 47 pages and about 83,000 words, with no tutorial and no glossary. Half of the README
was a table of open bugs in private words. Each fix had added its threshold or its rare case to a page, and sentences
had been packed to make room. Figures of four releases stood side by side, and some contradicted each other.

| Option | Why, or why not |
|---|---|
| Shorten each page in place | Packing sentences is what had made them riddles. Only dropping topics shortens a page and keeps it readable. |
| Start from the manual in [after-0.4.0.patch](patches/after-0.4.0.patch) | Chosen. It had 29,000 words, a page for each reader, and reasons before rules. Its change feed does not exist, and its absent members, repeats, clocks and promotions were out of date. |
| Delete what does not fit | The rare cases of the log, the clock and the controller are stated nowhere else in one piece. |
| Move each threshold into a comment | It touches most headers, and the constants already stand in the code. |

So the pages for users and operators took in what had changed, and the rest went unchanged to
[details/](details/README.md). Those pages name their commit and are not maintained. That is the price: a threshold that
changes in the code will differ from them.

**Where the plan's guess was wrong.** It gave the promises 1,400 words. Keeping every promise with its assumptions takes
about 3,800, even with the names of the tests moved to `tests/README.md`. The command line also passed its budget, since
every flag of the servers stays.

**The journal's indexes** are generated from one line in each page, so that adding a page takes one command. The areas
of the older bugs were model-labelled from their titles, and their states come from [the list of bugs](bugs/README.md).
