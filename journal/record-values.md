# Which attribute values a record keeps

## The problem

A span of 700 bytes must become about 70, so strings must become codes. A shard gets a few spans of each request, so the
dictionary has to outlive the request. But some keys have a new value in every span, and nothing in a request says which.
The fidelity gates need every value of a key that has few, and a hot tenant among many.

## Options, by arithmetic

| Rule | Why not |
|---|---|
| A code for the first N values of each key | 2,100 services × 3 unique keys × 512 is 3 million useless entries for each writer, sent to every shard. And a tenant that gets hot later never gets in |
| A code for values that are seen often | It loses the first uses of every value. With rare values and many writers, that is most uses |
| One limit for each key, over all services | `http.route` has 40,000 values in a region and 20 in a service |

## The decision

Keeping a value and giving it a code are separate questions, since any entry can also be written inline.

- While a key is **open**, every value is kept. The first use is inline, and use in a second trace earns a code. It must be another
  trace, because a request's id repeats in all of its spans.
- At 512 new values the key **closes**, and a majority vote in each of 256 slots finds the frequent ones. In the test, a tenant
  with 1% of the traffic among 10,000 loses fewer than 15 spans before it is found.
- Long unique values would go inline 512 times for each service: 3.6 GB a writer on the fat workload. Closing a key early when nothing
  repeats was tempting, but 300 statements used in turn look the same at first. So past 256 KiB without a repeat, a value is only
  remembered, and is kept from its second use. Fat spans still take 104 bytes in a writer's first seconds.
- Operation names are never made opaque. An offender's names go inline, and the model folds them, where it can flag that.
- Each service has a quota of the dictionary. To run out costs bytes, and only that service's.

After 30 s of a fifth of a reference region, the dictionary is 16 MB by its own accounting. With all four offenders it is still 16 MB,
and a span takes 68 bytes in place of 60.

## What the first version got wrong

- **A key stayed closed for an hour or two.** A key with ten values at a time, like a job's id, would in the end be closed by its
  past. Now a key opens again when its new values come slowly.
- **One huge trace never earned codes**, as its values were all in one trace. Now a trace counts as another every 64 spans.
- **An operation and an attribute could share a slot.** Both were hashed from two strings and a small number, so the operation `op` of
  the service `db` was the attribute `db=op`, and one came back as something else. Reading the code found it. Neither the captures
  nor the fuzzer had.

## Definitions across segments

A segment must be readable alone, so it defines again what it uses: 4 bytes a span before compression, with 15 s segments at 100,000
spans/s. A shard that follows 80 writers should not be sent those each time.

The obvious summary, "I have every code below N", is wrong. A new owner starts in the middle of a generation, and a segment
can lose its tail with the definitions in it. So each definition names the frame that last defined it, and a reader lists the ranges
of frames that it has read. Each slice repeats what it counted on, and a decoder that lacks any of it refuses the whole slice.

## Known costs

- When a writer starts a generation, every shard is sent its whole dictionary as it grows, whatever partitions the shard owns.
- A frequent value of a closed key is opaque in its first two or so traces on each writer.

## Losses that no flag told of

A value over 4 KiB was always opaque, and so were first uses in a closed key, or once payloads had used up a writer's 32 MiB. A key with
ten stack traces became a placeholder in an unflagged window.

`52e310b` keeps values of up to 64 KiB within the same bounds of bytes, and lets the keys of one name use only half of the 32 MiB.
What is still lost is flagged by the merge, which alone sees all writers (`388c521`).

To flag every key that has up to 100 values and some opaque ones would flag most windows, since in a quiet service a request id has
under 100 values too. So the values must also recur, in 2.5 traces each. Spans would not do, as a user's id repeats in all spans of a trace.

That flagged the quiet consumers of the fleet workload: one request sends several messages, each starts a linked trace, and all have its user's id.
Four trials with windows of 10 s had 22 such flags, at 2.6 to 10 traces a value, and a running cluster had none on one of those seeds. The trial's stand-in for intake left out every
user's id, while a real edge names one that it has had in three traces. The stand-in now does too.

Three edges can still each leave an id out twice, which is flagged. For a while the rule asked for 6 traces a value. But 20 true values in 6 traces each look just the same, and then missed
their gate with no flag, which is the worse fault. The share of values that come once would not tell: a fixed fan-out has none.
A bit from intake that says why it left a value out would be exact, but is on the path of every attribute, and was not built.
The rule misses a key whose few opaque values each come once or twice in a window.
