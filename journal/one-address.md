# A center behind one address

## The problem

The Helm guide gives a region one address, the center's Service, and a Service gives each connection to any pod. A session needs many connections, since one carries only about 70 kB/s over a far and lossy link.
But its uploads, its waiting recalls and the answers to its questions are in one node's memory. A model-run tester showed that such a center took no window in four minutes ([Y1070](bugs/Y1070-service-splits-uploads.md)), and lost up to a third of recalls ([Y1071](bugs/Y1071-service-loses-recalls.md)).

The generic test is `linktest.BehindABalancer`, which runs an existing test with a balancer that picks a node for each connection, and checks no node's health.

## The options

Only the last was built. The others were rejected by reasoning, and have no measurements.

| Option | Why not |
|---|---|
| Give each pod an address of its own in the chart | It needs a load balancer for each pod if a region is in another cluster, and a change of every region when the center grows. The documented setup would stay broken |
| Ask for session affinity | Many balancers lack it, or lose the client's address. The region could never leave a node that refuses |
| One connection for each session | It cannot fill a far link |
| The region dials until it gets the right node | It needs no relay. But a balancer that picks the node with the fewest connections never picks the right one, and a pod that has left its Service cannot be reached. Each connection costs as many handshakes as there are nodes |
| Each node passes a region on to the region's home | It would mend regions of 0ab53f81 too. But the region could then no longer leave a home that refuses or is slow, even with separate addresses |
| Each request names the node, and another node passes it on as a call between peers | This was the first proposal. The relaying node would vouch for the region's name, and the region would check only that node's certificate. A withdrawal that only one end knows of would be missed. Each relayed request, of up to 1 MiB, would be held whole |
| **Each connection names the node in its TLS handshake, and another node relays its bytes** | Chosen. TLS stays end to end, no handler changes, and a relay holds two buffers of 16 KiB |

The name goes in ALPN because both releases ignore a protocol that they do not know, and the server name is already used to check the group. The region cannot learn the node from its certificate, since the chart's pods share one.
So it comes in the unused `name` of the first reply, and costs no round trip.

## What else it took

- **The relaying nodes are new ways to fail.** A balancer goes on choosing a dead node for some seconds, and one failed dial used to end a session. So a dial is now repeated, if the address may be shared.
  A call through a paused relay would wait for up to 78 s while the other connections answered. So each reply says when the nodes that are up have changed, and the region ends a session that uses one that is gone.
- **The rate counts the center's retransmissions,** which only the relaying node can see. It sends its count along with the region's bytes.
- **A wrong guess.** At first, dials were not repeated while the center had only one node up, to spare a center of one node. Then no model crossed while two of three nodes were dead and still in the balancer. Now that holds only if the center has never had a second node.
- **A second wrong guess.** A search for a node dialed once every half second, beside the repeated dials for the node that had died. Under load, a balancer that picks in turn once gave several of those probes in a row to the dead node, it seems: calls stalled for 6.1 s, where separate addresses take 3.8. A probe now dials twice at once.
- **Repeated dials had a long tail.** With a paused node in the balancer, calls stalled for up to 11.8 s in 155 runs, against 9.4 s with separate addresses. A request that waits for a dial now takes a connection that has become idle, and the worst of 62 runs was 9.7 s.

## What it costs

With separate addresses, nothing is relayed. A connection carries about 60 more bytes for three nodes, for the name and the roster.
Behind a balancer, all but one in N connections cross the center's own network once more, and a restart of any center node ends the sessions that it relays.

In simulation, at 2 Mbit/s and 150 ms, a node fails five seconds into a model of nine. The figures are the seconds until the model is confirmed. Those with a balancer are the worst of 30 runs of `TestARegionGoesOnWhicheverCenterNodeFails`.

| Fault | Separate addresses | A balancer that picks at random | In turn |
|---|---|---|---|
| The region's node dies | 11.7 | 11.7 | 11.7 |
| It restarts | 9.7 | 9.7 | 9.7 |
| It is paused | 17.7 | 17.9 | 17.9 |
| Another node dies | 4.1 | 5.0 | 4.9 |
| It restarts | 4.1 | 4.9 | 4.9 |
| It is paused | 4.1 | 5.6 | 6.7 |

On real processes, with a recall every half second for 30 s after the fault, so many of about 60 found nothing. Each figure is one run, on a busy machine, before the last two changes to dialing.

| Fault | Separate addresses | The same, with a region of 0ab53f81 | A balancer that picks at random |
|---|---|---|---|
| The region's node is killed | 1 | 1 | 1 |
| It is paused | 8 | 6 | 8 |
| Another node is killed | 0 | 0 | 1 |

## What is left

- A region of 0ab53f81 names no node, so behind a Service it does as badly as before until it is upgraded.
- A region cannot choose the node that relays. One whose network is slow, and that stays in the balancer, slows its share of the connections. In simulation, with two of three nodes held to 8 kB/s, a model of 2 MB still crossed within the two minutes that the test of separate addresses allows.
