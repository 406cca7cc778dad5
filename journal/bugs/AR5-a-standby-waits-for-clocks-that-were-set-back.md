# AR5: A standby waits for clocks that were set back

**Open.** It was known when standbys were built.

A standby's logged time of day is its position in the source's log, and it can't fall, since expiry rests on it. Once the source goes by an earlier time, the standby takes nothing until that has passed its own. Status shows the lag, and a plain `promote` does not open it. Create the standby anew.

A fix would follow by log position, and let a shard that is loaded again start from an earlier time. That changes the follower's protocol and its model, and has not been tried.

`test_a_standby_follows_a_source_whose_clocks_were_set_back` shows it.
