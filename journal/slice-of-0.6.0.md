# Shards of true size on real machines

Area: storage. Kind: figures. State: current.

## The question

The merge policy's costs at 30 TB come from a model, which was checked only on shards of megabytes. Do shards of true
size, with thousands of files each, cost what the model says over several turnovers? Is their debt flat, and does a wiped
backup catch up without harm to writers? One machine has neither the 120 GB nor separate disks for that.
