# QC1, QC2. `confirm-time` beside nodes of 0.4.0, and on full disks

**Found by** a model that tried the fix of NL2. **Both are open, with no expected failure yet.** The causes come from reading.

**QC1,** in 3 of 3 runs. Two of five nodes run 0.4.0, and miss a confirmation. They return while the other three restart. The doubt is then back, and expiries are refused until a second `confirm-time`.
`LacksConfirmation` exempts old nodes, so a restarted node takes their time.

**QC2,** in 2 of 2. With three of five disks full, the command takes effect, but goes on waiting and says that the clocks must agree.
`TimeConfirmer::ClocksAreBelieved` waits for the saves under that text, and the files don't exist before the first confirmation.
