# L510: late calls of folded windows were lost with etcd's data, with no mark

**Status:** partly fixed: the calls are joined again, but for those of a few seconds, which are marked.

**Found by** an independent test on real processes. Private copies of the program, whose `time.Now` was off by hours, took a cluster through folding in a few minutes.

**How it showed.** With `retain_models: 10m` and `retain_by_window: 1h`, 20 calls from `front` to `shop` came six hours late. They counted rightly until the center lost its etcd data.
After that all 20 were from `(caller not seen)`, some counted again from `front`, and nothing said that joins were lost. 1672ed94 joined them all again.
It takes late spans for folded windows, so with the default ages it needs a center that is short of bytes.

**Cause.** A recovery does not join again what a recovered block may have. It took that to be the calls of every model before the latest `Through` of any old block, even one of details, which has no calls.
Those are made all the time, so models that came after the checkpoint were left out. The checkpoint's own marks could not cover them, nor a call whose second end came after it.

**First fix.** Only a block of sums that had taken in a model from after the checkpoint moved that bound, and the late calls of earlier models got the mark `joins-lost`.
Two more runs on real processes still ended with wrong counts under that mark. Their late spans were the first of their periods, so their blocks were made at once, with the models and without their joins.

**Fix.** A block that is made long after its period says how far each region's models had been joined. Joins depend only on which ends they have taken in.
So after a recovery, each step works out what its ends change, and takes away what those of the models up to there change among themselves. The block has the latter. The sum is right in whatever order the models and their answers come again.

**Second fix.** The blocks over a window are made one by one. If etcd's data was lost between a block of ten minutes and its hour's, the two had different joins, and the recovery made up only for the one with more. Answers from the other lacked calls.
Now a recovery does not take a parent that was made at another time than a block below it, if either was made since the joins that the checkpoint vouches for. The parent is made again from its steps.
That costs the making of an hour's, a day's and at worst a month's block after such a recovery. Queries read the shorter blocks meanwhile. Dropping the shorter block instead would have lost its windows' resolution.

**What stays.** A block does not say which answers to asks had come. If one was under way when the block was made, and etcd's data is lost before the next step of folding makes it again, those calls stay unjoined.
A parent also cannot be made again if some of its steps have been left to it, so it may still differ from the blocks of its other steps. Both are marked, and the mark also falls on the right counts of the models that such a block has.

**Considered.** To note the answers' numbers as well would not do, since a center that asks again gets other numbers. To keep a change only if its later end came after the block would leave what a block had counted for a fragment without its parent, which is never taken back then.
What is left to try is for a block to note how far each region had answered, and for each anchor to be dated by the model that asked for it. That changes two formats.

**Tests.** `TestLateCallsAreJoinedAgainThoughTheirAnswerCameAfterTheBlock` is expected to fail. `TestLateCallsAreJoinedAgainThoughOnlyOneOfTwoBlocksHasThem` failed 3 runs of 3 without the second fix.
`TestLateCallsOfFoldedWindowsAreJoinedAgain` in `internal/center/ledger` wants the exact count after two losses. With the first fix, five of the six cases that it then had failed, and all six counted twice with the subtraction left out.
