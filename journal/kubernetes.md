# Running on Kubernetes

## The problem

A trial as a new user wrote a chart, and tried its cases with processes. Each pod had to rewrite its configuration with a shell. A node ended if its name was not in DNS yet.
A pod that was scaled away stayed "away" until an operator forgot it, and its kept disk was then refused. `drain` never said when it was done.

## Telling a restart from a smaller group

A pod gets the same hook and signal in both cases. Only the last option was built.

| Option | Why it lost or won |
|---|---|
| Every pod that is no voter drains at each stop | A rolling restart would move all of a center's files |
| The number of replicas in the ConfigMap | The kubelet updates a mounted file up to a minute late, and `kubectl scale` would bypass it |
| A controller of our own | One more program to run, for one question |
| **The hook asks the API server for its StatefulSet's size** | One GET, and a Role that allows only that |

## Leaving

`leave` marks a member as leaving. Any other node removes it once it has stopped **and** the group needs it for no partition, segment or file. The first sketch had a second mark, "drained", set by the hook.
But a draining node still takes copies if another fails, so that mark could be stale when it is used. Counting again at the removal needs no mark, and also covers a pod that is killed half way.

A member that has left gets no tombstone, so its disk returns as after `forget --undo`, with a new identity. A new start clears the mark, so a pod that is scaled away and straight back needs nothing.

## Certificates

No new form of `init` was needed. Peers check a group's name and not a host's, so one certificate serves all pods, and `init` with the Service as the only host makes it. Renewal and withdrawal work as before.
A node refused its own certificate if an intermediate had signed it, as is usual with cert-manager. It now uses the chain in the file.

## What a pod cannot see

These three came from reading the chart against what Kubernetes does. No kubelet has been run.

| Problem | Options | Chosen |
|---|---|---|
| A request for two cores sets no quota, so on a host of 64 a busy node showed 3% load, and its alert could not fire | `GOMAXPROCS` from the request would also turn off the spare processors that keep acknowledgements quick. A new setting for the cores would correct the load, but leave queues sized for 64 | A limit that is not given equals the request. A pod can then no longer borrow idle cores, unless its limit is raised |
| A volume on a host's path or on NFS reports the whole file system | | The claim's size is `disk_bytes` |
| Kubernetes withdraws a pod's address while it is already stopping, and a center closed its port 2 ms after SIGTERM | A pause in the pod's hook would help only this chart | A center obeys `stop_delay` as an edge does, which also serves any other load balancer. On loopback it does not wait by default |

## What the test saw

These figures are of b28d206d. With 5 s windows, a 10 s grace and 2,000 spans a second, on a busy machine:

| Step | Seconds |
|---|---|
| Install, until six pods are ready | 8 |
| Three edges to five, with new disks and with kept ones | 7 and 6 |
| Five to three, until the pods are gone | 26 and 27 |
| Replacing all six in turn | 45 |

All 289,587 acknowledged spans were counted once. An edge's drain ends when the last window with its segments is committed, so expect two or three minutes with the default window.
