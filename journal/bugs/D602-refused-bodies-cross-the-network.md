# D602: in a flood, every refused request crossed the network whole

**Status:** fixed.

**Found by** a model, in a profile of a flood and by reading the code.

**How it showed.** Three 1-core VMs that were offered four times their capacity by senders that retry took only 0.5 to 1.3 times. They refused 600 requests a second, and spent 38% of their time in the kernel and in tunnels.
Three edges on one core of a very busy machine refused 780 a second, and 52 MB a second crossed their network while they took under 15,000 spans.

**Cause.** A gRPC sender that is pushed back may send only 2 KiB of a call unasked. But an edge later learned to take the oldest retries first, and knew them by a hash of their bodies. So it asked for every body before it refused it.

**Fix.** A gRPC call is known by its length and its first 2 KiB. Two requests that share those only share a place in the queue.

**Not checked.** The run on VMs was not repeated.

**Tests.** `TestARefusedCallIsKnownAgainThoughItsBodyNeverCame` in `edge/intake`. A refused request of 500 spans put 85 kB on the wire without the fix, and puts under 8.
