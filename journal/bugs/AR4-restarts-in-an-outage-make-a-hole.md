# AR4: Restarts during an outage of the place make a hole

**Open.** It was known when the archive was built.

A node holds trimmed records for an archive that is behind, but only its memory says where they lie. If every node that has them restarts before the place is back, those seconds are a hole. Status shows it, an alert fires, and the archive closes it with new bases.

A fix would store the hold, and have the log's recovery index trimmed records again. It has not been tried.

`test_restarts_during_an_outage_of_the_place_leave_no_hole` shows it.
