# O29. With holders on 0.2.0, no salvage frees a shard that lost a large value

Area: log. Kind: bug. State: fixed.

**Found by** a model that tried to break the fix of [R4](R4-one-lost-value-brought-old-values-back.md), which caused it.

**How it showed.** The write nodes had been upgraded and the holders not yet, and one large value was damaged
on both holders. Three times `salvage --accept-loss` said that the shard goes on, and all its other keys stayed refused.
Upgrading the holders cured it with every key, but nothing says so. 0.2.0 alone frees the shard by dropping the whole
run, which is worse.

**Cause.** The salvage lists the lost file with a size of 0, and a holder of 0.2.0 looks for it for ever.

**Fix.** While a shard's owner is newer and one of its running holders is not, status and `salvage` name the holders to upgrade, and `salvage` changes nothing and exits with 1. Once they are upgraded, one salvage frees the shard with every other key.

**Not chosen.** Dropping the whole run for the sake of such a holder would bring hundreds of old values back, to save a restart that the upgrade needs anyway.

**Test.** `SalvageOfFiles.NamesTheHoldersThatMustBeUpgradedFirst`, in which the holders only give that release's name.

**Cost.** The controller can't tell which kind of file is lost, so in the middle of an upgrade a lost table also waits for the holders' upgrade.
