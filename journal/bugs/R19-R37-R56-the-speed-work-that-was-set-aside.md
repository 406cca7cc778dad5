# R19, H23, R37, R56. What the speed work's bugs mean for this code

Area: testing. Kind: bug. State: fixed.

The speed work after 0.2.0 failed CI and was set aside. It is kept whole, with its own journal pages, as [a patch](../patches/after-0.2.0-speed-work.patch) against ee9ffea.
Its records, written by the models that built and reviewed it, name some bugs. Each was checked against ee9ffea.

| Id | What it was there | Here |
|---|---|---|
| R10 | A backup kept writes that a salvage had given up. | The same bug as W6, and fixed with it. |
| R20 | Two stuck hand-offs, and a stall on a damaged table on offer. | All three need deposits, which only that tree has. |
| R20 | Seed 40003453: a member of a forgotten opening never asked to drop its record, so a removal never ended. | **Its test fails on ee9ffea too.** See R20's own page. |
| R37 | A holder's packs grew without bound, and a sound file was reported as damaged. | Both need deposits. |
| R37 | A read waited a tick, as one shard's round replaced another's in a frame. | It needs the shared echo, which only that tree has. |
| R19, H23 | Seed 40008182: 13 installs a second, from slices of 512 bytes, filled the debt limit. | **Not reproduced.** Installs count as debt here too, but there are no slices. With the same limit of 256 KiB, large values from 64 bytes, and merges free or capped at 64 KiB/s, 30,000 writes in the simulator met no refusal. It stays possible with a limit as small as a few manifests. |
| R56 | `test_memory.py` failed in CI, for values of 16 KiB. | **Not reproduced,** and CI's output is lost. On that tree it passed three times of three. Its merge nodes peaked at 71 to 84 MiB of the 120 allowed, against 49 to 53 on ee9ffea, and only that tree sends them every large value as it is written. So its margin was half as large, which is a likely cause and not a proof. |

Nothing was changed for R19, R37 or R56, so they have no test and no cost.
