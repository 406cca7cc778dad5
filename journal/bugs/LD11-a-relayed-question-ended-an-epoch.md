# LD11. A member's relayed question ended an epoch that could serve

Area: log. Kind: bug. State: fixed.

**Found by** a model reading the code.

**How it showed.** In the simulator, a member that a failed proposal had sealed was cut off from its owner, and asked for the shard's standing through the leading controller. The owner stopped serving. That costs a change of epoch, and no write.

**Cause.** An owner makes way if a *former* member has promised a later epoch. It took the controller for the asker, and that is no member.

**Fix.** `log.standing` names its asker, as `deep.ask_release` does. The receivers of the other five relayed questions ignore the sender.

**Cost.** One field. An owner of 0.4.0 ignores it, and still makes way.

**Test.** `Rollback.ASealedMemberThatAsksThroughTheLeaderEndsNoEpoch` fails if the owner ignores the field.
