# Two long drills on one machine

[`test/drills`](../test/drills) runs [the plan of 32 faults](fault-check.md#the-plan-of-32-faults), and 40 minutes of a region on small disks, as processes on one machine.
