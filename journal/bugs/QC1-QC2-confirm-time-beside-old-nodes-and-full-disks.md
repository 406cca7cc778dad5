# QC1, QC2. `confirm-time` beside nodes of 0.4.0, and on full disks

Area: time. Kind: bug. State: fixed.

**Found by** a model that tried the fix of NL2. **QC2 is fixed. QC1 is gone, since no node of 0.4.0 [can join any more](../old-versions.md).**

**QC1,** in 3 of 3 runs. Two of five nodes run 0.4.0, and miss a confirmation. They return while the other three restart. The doubt is then back, and expiries are refused until a second `confirm-time`.
`LacksConfirmation` exempts old nodes, so a restarted node takes their time.
An old node that missed the step gives the same reading as one that obeyed it and has since seen a second step of the same size. To add the step for it could therefore confirm wrong clocks, and to refuse its time ends in the same doubt. So no fix was built, and it ends with the last node of 0.4.0.
The expected failure is `test_a_confirmation_that_old_nodes_missed_outlasts_a_restart_of_the_others`.

**QC2,** in 2 of 2. With three of five disks full, the command takes effect, but goes on waiting and says that the clocks must agree.
`TimeConfirmer::ClocksAreBelieved` waits for the saves under that text, and the files don't exist before the first confirmation.

The wait is right, since a restart would undo a confirmation that is not saved. The command now says that the time is confirmed, that keys expire by it, and that it waits for the disks. It ends once half of them have room.
To borrow from the reserve would spend the log's last room for good, and to make the files at the first start helps no node whose disk is full by then. Neither was built.

**Test.** `MissedConfirmation.ThatMostDisksCannotSave*`, which fails with the old text.
