# A purge crawled on a full disk

Area: security. Kind: bug. State: fixed.

**Found by** a model acting as tester.

**Cause.** A step could use a quarter of what was left before a holder counts as full. With less, the whole node took one step in 10 s. On a full disk that is hours for a thousand shards, to spare writes that are refused anyway.

**Fix.** While a holder is full, a step may use a quarter of what is really free. On a disk that is nearly full, the next step follows as soon as the last has given its room back, a second later at the least.

**Test.** `PurgeOfSomeShards.DoesNotCrawlOnAFullDisk`. `PurgeOfOneShard.MovesMoreValuesThanItsDisksHaveRoomFor` still allows no refusal.
