# A guide whose commands are tested

The runs and readers below were of b28d206d, whose guide this one is.

## The problem

Tried by a model as a new user would, the manual could not be learned in an hour. It had no first steps, no example for an SDK and no runbooks. Only the page on backups had its commands run by a test.

## How to run a guide's commands

| Option | Why, or why not |
|---|---|
| Tests that repeat the commands | They drift from the page. Not built |
| Put free ports and loopback hosts into the page's commands | What runs is no longer what a reader types, and it skips TLS, DNS names and the unit's user. Not built |
| Run the text as it is, in namespaces of its own | Chosen. Fixed ports cannot collide, and every program ends with the test. It needs root |

Each host is a network namespace with its own `/etc`, `/var` and `/usr/local/bin`. Short scripts stand in for `ssh`, `scp`, `systemctl` and `journalctl`. `test/testdata/guide/shell.sh` has the few changes to the commands, such as windows of 5 s.
A command that the guide follows with its output is repeated until it prints that, for up to ten minutes, so no verdict rests on a delay.

On a machine with a load of 50 to 200, the demo's pages took 100 to 120 s, the hosts' 160 to 185 s, and Kubernetes 65 s.

## What following it found

- In the product: [U13](bugs/U13-demo-ports-and-disk.md), [U14](bugs/U14-new-region-looks-an-hour-behind.md) and [U15](bugs/U15-serve-tls-writes-no-tokens.md).
- The first Node example called a function that only the package's default export has.
- The first check after an upgrade asked the center, and passed in 0.2 s, on the heartbeat from before the restart. It now asks the edges.
- We expected Helm 4 to refuse an upgrade after `kubectl scale --replicas=0`, as a conflict over that field. It does not.

## What is not run

Docker, Grafana, `pip`, `kubectl port-forward` and the two Java agents could not be had or run, so those five blocks are only checked for syntax. Java's spans are therefore untested.
Pyroscope's Python SDK could not be had either, so the guide uses `py-spy`. The steps in the UI are not followed by these tests, and the runbooks were written from the code and the reference, without causing each alert.

## From a fresh clone, without root

At 1ac7830f, as the user `nobody` with empty caches, on 22 busy cores: `go install` took 58 s, the README's demo served data and left no files, and `scripts/test quick` passed in 321 s.
The installed binary ran two regions from another directory, and `check` found all 81,539 spans counted once.

## The readers

The readers were language models. One read only the internals' overview, and placed five of five changes rightly, though one was a guess: the page did not mention compaction. We rewrote about twenty phrases that it stumbled on.
Another read only the guide, and deployed two regions and a center on one machine before its time ran out. It expected `status` to work at once, and missed a flag for memory and the addresses for senders. The page now gives those.

A third deployed the same, sent 137 spans from the Python SDK and saw 137. It then found all three planted causes in the UI: a canary, a zone and a tenant. It stumbled on these, which are not yet mended:

- The list of changes was empty, as the faults were as old as the data. The guide says so only further down.
- A failing service's first card showed a slow tenant, and gave the canary no figures.
- The guide does not explain the words "weak" and "Evidence" on the Attributes tab, or how to import the certificate into a browser.
- The page on sending shows how to list services, but not how to count spans.
- `tracefold help` is refused, where `--help` works.

## What changed when it was ported

- Its page on sending read a token with `$(cat FILE)`. With a file of two tokens, that makes a Collector drop every span, which is [L6](bugs/L6-collector-drops-all-with-token-file.md). The guide's test did not notice, as `init` writes one token. The page now takes the last token.
- Its sizes were those of b28d206d's faster edge, and it promised a bucket and 13 months. It now has this build's.
