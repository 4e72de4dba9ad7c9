# Rules and graphs at the present

## The problem

An instant query at the present was answered as of each region's last window. That reads one window once, at the moment when it is
least complete, and assumes that exactly one arrives between two runs. Behind a tail sampler, `rate[1m]` read low for ever. A slow
delivery made a rule skip a window, and after a cut it skipped all but the last.

## Options

We simulated 2 spans a second with one burst of errors, and ran a rule each minute at 30 different seconds of the minute. A *lagging* rule asks about
the whole minute that began at least 30 s ago, as vmalert does by default. Each cell is the range of `rate[1m]`, and how many of the 30 rules saw the errors.

| | Spans 45 s late | 90 s late | One delivery 20 s slow | A cut of 7 minutes |
|---|---|---|---|---|
| The last window | 1.17; 0 | 0; 0 | 2; 20 | 2; 0 |
| The same, lagging | 1.17 to 2; 2 | 0 to 1.67; 0 | 2; 22 | 2; 0 |
| Models applied, as a counter would count them | 2 to 4; 30 | 2 to 4; 30 | 2 to 4; 30 | 2 to 8; 30 |
| The same, lagging | 2; 30 | 2; 30 | 2; 22 | 2 to 8; 30 |
| **Models applied, over their own windows' time** | 2; 30 | 2; 30 | 2; 30 | 2; 30 |
| **The same, lagging** | 2; 30 | 2; 30 | 2; 30 | 2; 30 |

The counter's rows were measured with two lines changed, and not kept. A Collector's counter doubles when two deliveries fall between two runs, and a rule that
compares a rate with a limit then fires for nothing. Dividing by the windows delivered costs something too: after a link stall of 225 s, 50 errors read as an `increase[1m]` of 12.5.

No minute ever had 12.5, and a rule with a limit of 20 stayed silent. So `increase` of a counter now gives each series its busiest range among the models. That is what the worst of the missed runs would have said.
We had first refused it, since a smaller burst beside a larger one is not seen, and sums do not add up: many rare series, each at its own best minute, read high. So `rate`, which is what gets added up and divided, keeps the mean.
So do histograms, whose busiest minute need not be their slowest.

## What is subtle

- **Only one window's time is looked back over, not the whole range.** Otherwise `increase[1h]` would sometimes take 61 models and read 29.5 for 30 events.
- **A lagging rule looks like a question about the past.** Somebody who asks for exactly the window that just arrived sends the same request as vmalert. We answer by
  window, unless that window is still filling or the one before it was over 5 s slower. That rule alone takes the lagging rule from 22 to 30 on a slow delivery.
  It can still miss a window if two deliveries differ by under 5 s and its run falls between them.
- **A region that is catching up is overdue**, and had no value. Its models were applied and never counted. It now has a value for a window's time after each delivery.
- **A record's time is taken before its commit**, so a run could miss a model that the next run thinks old. Runs overlap by 3 s.

## Which run was the last

The overlap of 3 s, and the guess about lagging rules, gave doubles and misses ([V17](bugs/V17-rule-sees-burst-twice.md), [G5+](bugs/G5+-delayed-rule-misses-spans.md)).

| Option | Result |
|---|---|
| Answer as of the stated time, so that runs fit together exactly | Not built. A question about the end of a window that has just arrived would get the window before. A client that states no time would miss whatever shows between two runs that are a little over a window apart |
| Each node remembers the runs that it answered, by expression | Chosen. A run starts where the one a window earlier ended. On another node it starts a window before its stated time, if that is of a schedule, and else 3 s earlier still |

The memory never makes a run start later than one window ago, so two rulers with one expression cannot make each other miss anything.

## Knowing in place of guessing

Each guess about the last run missed a case (W170 to W173). One generated test now crosses 20 rulers with 15 kinds of trouble. On the old code all 15 failed. Two facts are now stored, and the guesses are gone.

- **What the last run read.** The nodes write their runs to etcd in batches, and watch each other's. No answer waits for that. A node that dies before it writes makes the next run read a window again.
  Asking the other nodes directly was not built: it waits for a paused node, and forgets everything when a center of one node restarts.
- **Which deliveries a join belongs to.** A step of the joins that comes late, or takes in a backlog, is kept as a part with its windows. A change counts with its own window if that is among them.
  The changes to the windows just before count with the last ones, which lack as much. Every window then has a window's worth, so calls are read as spans are, and no range is widened.

| Tried | Result |
|---|---|
| Working out a backlog's windows from the times of deliveries | Right after a sudden heal. In a slow one it read 26 for 20, and it read failures twice, since one file held joins that a run had read and others |
| Dealing out the joins alone | Late callers read 26 for 20: a window's withdrawal came a turn before the late span that it withdraws, and was cut off at zero. The excess is now carried forward |
| Giving any client what its answer of a window ago lacked | A script that polls for each window got two. A question that was asked before now needs a schedule for that |
| Taking the first run within 3 s of a window ago for the last | Rules a second apart took each other's runs, and read a burst twice. One within 250 ms now comes first |
| Carrying that excess for several regions at once | It vanished among the other region's calls, so it is read for each |

It costs up to 240 small writes to etcd a window on each node that answers rules, and a second file for 70 minutes for each such step. Neither was measured under load.

## Graphs

Each sum used to end where all its regions had delivered, but only if the sum was folded into the read. Any other form dipped, and `or vector(0)` and `absent` filled
the pending minute. Now the query's end is moved before it is evaluated, so no expression can see that minute.

Lateness is measured, not configured: the last three models say which share of a service's spans came for older windows. Taking the least of the three keeps one backlog from
holding a graph back. It needs 10 late spans in each, since with 2,100 services some small one is always late by chance. We first took 5% as late, and held back every graph. The audit, which asks for
single windows while a tenth of its spans are late, then found applied windows with no value. Now it takes a fifth, for a minute at least, and only a graph that reaches the present is held back.
A service with less then dipped at the edge, so the fifth is gone again ([G9](bugs/G9-graphs-dip.md)). One with under 10 late spans a minute still can.
