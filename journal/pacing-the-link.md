# Filling the link without passing its rate

## The problem

Two targets pull against each other. Nothing may pass 20 Mbit/s over any 10 s, headers included. Yet a cut of T must
drain in 0.4 T while models take up to a quarter of the link. That needs a payload of at least 0.875 of the rate, and
Ethernet, IP and TCP alone leave 0.956.

## What counts, and when

A token bucket in front of the sockets limits what is *written*. A cut link is silent, so writes pile up in the kernel
and cross at once when it heals, and a second shipper has a bucket of its own.

We considered capping the bytes in flight and taking that cap off the rate for good. With loss the cap must be near
2 MB, which is 8% of 10 s and too much. The pacer instead counts bytes from when they are written until 10 s after their
reply. Whichever 10 s they really crossed in, they were counted at its end. In steady state this costs only the time in
flight, and after a stall it corrects itself.

With that rule switched off and only the bucket left, the simulation's two-shipper test put 2,028,501 bit/s on a
2 Mbit/s link. The test with a 4 s stall still passed, against our guess: the stall itself had left more room than the burst took.
Removing the new shipper's 3 s wait broke no test, since the old one stops within 2 s and a lease takes 4 s to run out. It
stays for a role that is handed over at once, as on SIGTERM.

## Connections and chunks

In simulation, with each stream held to 120 kB/s as 0.5% loss at 150 ms would hold it:

| Connections | Peak on the wire, Mbit/s |
|---|---|
| 1 | 0.96 |
| 8 | 7.5 |
| up to 41, chunks of 50 kB | 18.4 |
| up to 62, chunks of 32 kB | passes the test's 18.5 |

Smaller chunks help because a chunk is charged for until its reply. The first version (09c1653) scaled the connections with
the rate, which was wrong: a 2 Mbit/s link got four, and less than its rate. With chunks scaled too, the number needed
depends on the round trip, not on the rate. There are now at least 12.

Each connection carries one request at a time in our own small frames. We did not use HTTP, because the pacer has to know a request's
bytes before it is written.

## Real TCP

The machine's kernel has no netem, so `BenchmarkLossyLink` delays and drops packets behind a TUN device. Payload in Mbit/s, and
in brackets the busiest 10 s of frames:

| Loss | Reno, 73470a9 | Reno, after 9fb8af0 | BBR, 73470a9 | BBR, after 9fb8af0 |
|---|---|---|---|---|
| 0 | 18.29 (19.13) | 18.21 (19.41) | 18.30 (19.09) | 18.28 (19.35) |
| 0.5% | 18.13 (19.02) | 18.05 (19.35) | 17.85 (19.09) | 18.14 (19.35) |
| 2% | 16.74 (18.62) | 16.82 (18.73) | 17.06 (18.79) | 17.56 (19.32) |

9fb8af0 trimmed the margins by about 2%. The peaks rose, but the payload barely did. The same commit made the lane, which this
benchmark floods, queue one chunk at a time; we did not separate the two.

## A miss on slow links

The first catch-up test ran at 400 kbit/s to stay small, and gave 0.42 T. Charging handshakes at their real size and trimming
the margins brought it to 0.41 T. Chunks from a third to a tenth of a second gave 0.41 to 0.42. At that rate, handshakes,
heartbeats and frames take about 3%. We did not fix it. The target is stated for 20 Mbit/s, so 53a3b2f replaced the test with one at
that rate, in which models really keep coming: 240 s drains in 91 s, or 0.38 T.
