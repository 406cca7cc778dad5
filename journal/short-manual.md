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

## From 38,100 words to 30,300

The first cut had left the manual a quarter over its aim. The second again dropped topics, and packed no sentences.

| What went | Where it is now |
|---|---|
| Tables of flags and settings, about 1,500 words | `--help`, which the promises now name. The few limits that it does not print stay in the manual or in `details/`. |
| The layouts of bytes, about 1,600 words | [tests/formats/README.md](../tests/formats/README.md), which is kept up to date, beside the golden files |
| Rare cases, thresholds, and the values of status fields | The end of each page in [details/](details/README.md), unchanged |
| The feed's example program | `packaging/outage_dashboard.py`, which the same test runs |
| What each alert means | The alert's own text. The manual says what to do. |
| Glossary entries that repeated the page above them | Nowhere |

The promises were left whole. So most of the gain is text that moved, and the repository is hardly shorter. The price is
that the package's manual lacks the layouts, and the rare procedures for a log's own device.

**One promise was ambiguous.** A1 had come to say that a repeat runs twice "at a gateway that does not follow the first",
and the gateway's page said that a new gateway follows any in its network namespace. A trial with one `INCR` whose reply
was left unread showed that this holds only once the first has ended:

| The repeat came at | Outcome |
|---|---|
| The same gateway | Refused |
| Its successor after a stop, with the same folder or a new one | Refused |
| Its successor after a crash, with a new folder | Refused |
| A new gateway in the same namespace, while the first ran | Ran twice |
| A gateway that was running when the first crashed | Ran twice |

The row now says so. It still promises more than that of 0.5.0, which excepted every other gateway.
