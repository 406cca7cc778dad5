# EY1: An export through a gateway did not say that it read a standby

Area: tools. Kind: bug. State: fixed.

**How it showed.** `tercet export --connect` exported a lagging standby's keys with no warning. Only status knew, and a gateway's client can't ask for that.

**Fix.** The export first sends a `WATCH`. That takes the way of a write, so a standby's owner refuses it and says why. It changes nothing, and needs no new message.

**Other ways.** A field in `INFO` would need the map to carry each shard's stage. A write that can't succeed needs the right to write.

**What is left.** It asks one shard, and does not learn the lag. If that shard is down it waits for the gateway's deadline, and then says that it can't tell.

**Test.** `test_an_export_through_a_gateway_of_a_site_that_takes_no_writes_says_so`.
