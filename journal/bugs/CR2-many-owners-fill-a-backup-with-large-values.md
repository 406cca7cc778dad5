# CR2: Many owners fill a backup with large values

Area: log. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** 16 owners each logged values of 15 MiB at the same time. Their one backup, with `--memory=256MiB`, took 667 and 773 MiB.

**Cause.** By reading: `InputBuffer::Room` allocates a whole message for each link, and the budgets act only once a record has arrived.

**A fix, not yet tried.** Give long messages from all peers one budget.

**Test.** `test_many_owners_keep_a_backup_in_its_memory` in `tests/known/test_memory.py`.
