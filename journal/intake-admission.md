# Admitting requests by memory

## The problem

A limiter that watches the heap acts after the memory is spent. To refuse first, the server must know a request's size before it
reads it, and its decompressed size before it inflates it.

## gRPC

`RecvMsg` buffers a whole message and decompresses it before the handler sees a byte, and it reports bad gzip as `INTERNAL`.

| Option | |
|---|---|
| A limit on concurrent calls | Must assume 64 MiB each, or is no bound |
| A "compressor" that passes bytes through | The registry is global, so it would break every gRPC client in the binary, and the message is still buffered first |
| gRPC's framing over `net/http` | Public API only, but a protocol of our own to keep right |
| **The transport's own stream** | Gives the length first, and then the bytes still compressed |

The last is reached by a type assertion on what `ServerTransportStreamFromContext` returns. The methods are exported, but the
type is internal, so an upgrade of gRPC can break it. Every gRPC test would then fail.

## The budget

A request is charged in steps: its body, its decompressed size, its index. With a plain budget, 200 large requests can each get through
the first step, all fail at the second, and all come back a second later. So one request at a time may go outside the budget, which also
lets a small node take a request of 64 MiB. Large requests get three quarters at most, so that a few stalled senders cannot stop the rest.

Nothing waits for room, because a request that waits holds transport buffers that nobody has counted.

In the test, 200 requests at once, mostly of 10 MB, meet a budget of 64 MiB. In one run under the race detector, 190 were pushed back, and the Go runtime's
memory peaked at 353 MiB with no `GOMEMLIMIT`. That is well above the budget: the request outside it, the decoding of the
densest requests and the collector's headroom make up the rest.

## Tried with real senders

- A Collector was refused six times, resent, and all 40,960 spans arrived, with gzip and with zstd.
- The Go profiler sends heap profiles to the same URL by default, and so does Node's. Refusing them would make the SDKs log an error
  every period, so they get 200 and a counter.
- Node's SDK 0.6.4 does not send multipart, as we had read, but a raw body with `format=pprof`.
- The Python and Java exporters were not run. What they need (503 and not 429, a `retryinfo` trailer, no headers before an error) is
  tested from what their source says.

## Slow senders

The budget first charged a body's announced length. While 200 senders trickled 3.4 MB each, 92% of a healthy sender's requests were refused.

| Option | |
|---|---|
| Charge as bytes arrive | Needed, and not enough: senders that stall after 3 MB have earned their charge, and hold it for 30 s |
| A least rate for each request | Refuses a slow link when nobody else wants the memory |
| **Charge as bytes arrive, and let a prompt request cut off slow ones** | A slow sender loses only when memory is short |

Slow requests keep a quarter of the budget, cannot cut each other off, and lose their youngest first. Otherwise none of them might ever finish, and on
a node so short of CPU that every read is slow, each new request would waste the work of an older one.

We had also thought that gRPC's connection window bounded its buffers. It is refilled on receipt, so only the stream's window does, and a stream
can fill that before its handler runs. So a stream is charged in the tap handle, as its headers are read, and its window is 64 KiB, not 256.

## File descriptors

Idle connections could take them all, and then segments and etcd failed. A listener that stops accepting at a limit would protect the
node, but leave the idle connections in possession. So the connection that has been silent for longest, of 64 drawn at random, is closed. One that
was active in the last 250 ms is spared, as it may be waiting for its acknowledgement.

## The retry hint

Node over HTTP and Python over gRPC stop after six tries or 10 s, and drop a batch at once if the hint is longer than the time left. A hint of 1 s used
their tries up in 5 s. With 2 s the last is at 8 s, as we saw with Node; Python was not run. Node over gRPC never tries again, so no hint helps it: a restart must refuse nothing.

## Rolling restarts

An edge closed its ports at SIGTERM, so no balancer could move its senders first. Now `/readyz` fails and the ports stay open for a while. They
close before the rest of the node stops, or the last requests could not be stored.

We restarted three edges in turn, each with `GOMAXPROCS=1`, under 15,000 TLS connections that sent four spans every 5 s and never retried.
Half were gRPC. A stand-in for a balancer asked `/readyz` once a second. The machine's load was 55 to 170 on 32 cores, so the edges had well under a core each.
Each row is one run, of 130,000 to 170,000 requests.

| | Refused | Connection errors |
|---|---|---|
| Before | 25,459 | 2,959 |
| Ports open for 5 s | 3,855 | 113 |
| And the listener yields before each accept | 52 | 139 |

All refusals said that too few nodes could store data. We had expected the memory budget. Our reading is that thousands of handshakes queued ahead of the copies
that a writer waited for, and after 400 ms it took itself for cut off. Yielding admits one connection for each round of the scheduler, and leaves the rest in the kernel's backlog.

An earlier run of the second row refused 77 requests in two restarts, and lost the quorum in the third, through a fault in the voters that is mended. So runs vary widely, and the gain from yielding is not proven.

The remaining errors were HTTP connections that ended without an answer. A sender with a period of 5 s can miss a delay of 5 s and come just as its connection is closed, so the delay
is now 7 s. That was not measured at this size.

`TestAStormOfReconnectsLosesNothing` is that experiment, with client certificates, on a machine whose load was 55 to 105:

```sh
go test -c -o storm.test ./test && cd test
GOMAXPROCS=1 ../storm.test -test.cpu 8 -test.run AStormOf -test.v -storm-senders 7500
```

| | Failed, of about 120,000 requests in each run | What they were |
|---|---|---|
| A delay of 7 s | 719 and 2; none in a run without `GOMAXPROCS=1` | Resets as the third edge closed its ports. It had yet to accept or greet senders that the second had sent away |
| And ports stay open until no sender has come for 1.5 s | 0, 0 and 183 | The stopping edge took two busy holders for being cut off |
| And a node that still hears cuts waits 2 s for its holders | 0, 69, 0 and 0 | Resets again, at a load of 132: senders were still coming when the 5 s were up |

The last costs a node that really is cut off up to 1.1 s more before it sends its senders elsewhere.
