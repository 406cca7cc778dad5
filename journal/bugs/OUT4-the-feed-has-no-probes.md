# OUT4: The feed has no probes, and a removed user reads on

Area: security. Kind: bug. State: fixed.

**Found by** a tester (a model), in release 0.6.0.

**How it shows.** A feed answered `/live`, `/ready`, `/health` and `/metrics` with 404. A user was removed in an edit that had a typing error in the feed's copy, and went on reading every new value. Only the feed's log told.

**Cause.** Its port had no route for HTTP. A process keeps the last good content of a bad users file, and relies on status to tell, but status knows no feed.

**Fix.** It serves the four pages. `/ready`, `/health` and the alert `TercetFeedDown` fail for a bad users file, and for a repository that can't be read. While the file is bad, every read gets `-TRYAGAIN`.

**What it costs.** A bad edit holds up all of that feed's readers until it is mended. They lose nothing, since each has its id. A feed makes two requests to the repository every 2 s. A sound file that nobody updated still counts, since a feed has no link to the cluster.

**Test.** `test_a_bad_users_file_or_a_lost_repository_fails_the_probes_and_no_removed_user_reads_on`.
