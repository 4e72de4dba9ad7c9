# A quick run, and stages side by side

**The problem.** The only test command took 27 to 33 minutes, as nine stages ran in turn and most left cores idle. Under the race detector `center/query` alone took 12 minutes on a busy machine, since a package's tests run one after another.

## The quick run

We timed every test on a busy machine, and marked those of over 5 s (14 s in the simulation) with `testenv.Long`: 72 tests. With eight simulated seeds and no cached results, the rest took 195 s on 8 vCPUs, whose neighbours were busy. With four seeds, on a quieter machine, it takes 118 s.

To see what it catches, we shuffled the 66 commits between 2416ff7 and 732badbd that name a bug, and undid their source in turn, without their tests. 30 no longer applied or built, which favours small and late fixes. **Of the first 20 that did, it caught 18.**

| | Fixes |
|---|---|
| Caught | J12, E17, G34, B20, F24, J14, H23, J10, I28, A21, E18, G31, G41, A23, D51, E14, D64, G39 |
| Missed | A22, G38 |

To save time, the packages that a fix had touched ran first, and the whole quick run only if they passed. Every catch was by a test of that fix's own subject.

## The full run

| Try | Outcome |
|---|---|
| All stages at once, with those that compute at nice 10 and 19, beside other work | The load average reached 670, and real voters failed to join. 400 threads waited for the disk, which was 11% busy. We take it that starved threads held up the file system's journal; we did not trace it |
| The computing stages also kept off three cores in eight, beside other work | Real processes took 11 minutes. One fault test refused data, as its edges' merges, which run at nice 10, took up to 14 s. Three tests of real voters timed out |
| Computing at nice 19; real voters after the first minutes; packages with real sockets and timeouts out of the computing stages | Kept. With the machine nearly to itself it passed in 798 s, of which the simulation's 256 seeds took all; real processes took 358 s |

Under the race detector each package's tests are divided among processes of about ten tests.

**A wrong turn.** The first version of `scripts/races` matched its exclusions against a line that also had each package's imports. So it silently left out every package whose tests import the voters, which was most of the center and the edge, and passed in a third of the time.
It showed only because a test that failed without the detector had passed with it. Compare the lists of packages after any change to that script.

**Still true.** Tests on real processes can fail on a machine that other work has filled, because they hold the system to its promises of time.

## Fresh seeds

The first run of `scripts/test fresh 10` took six minutes, and found two things. One was a wrong answer that 732badbd has too, [G45](bugs/G45-search-leaves-out-unfinished-traces.md).
The other was in `FuzzDecode` of `model/stacks`, whose oracle expected time from a series that by design has only samples. Its input is kept.
