# Three rules for the service graph

Since this was written, a failed call can again count for the service at its address ([V2](bugs/V2-dead-callee-by-address.md)), and a call is joined past a silent proxy ([V3](bugs/V3-silent-proxy-doubles-calls.md)). See also [testing against what happened](true-calls.md), and the [exact counts](exact-counts.md) that now stand beside this number.

## The problem

The graph had two kinds of wrong answer that no mark could cover.

- A request whose caller's span had not come was in no edge. It looked like a browser's request, so marking it would have marked every window ([G27](bugs/G27-open-call-beside-a-miss.md), [F10](bugs/F10-forgotten-parents.md)).
- A call that no span answered was given to whoever had answered similar calls. Five fixes had refined that guess (F1, F16, F18, F20, F21). It ended with a day's memory of who answered each address and operation, and a test for
  stray answerers with a ratio and a time limit. It still blamed the healthy service behind a gateway when the other one was down: in the new test, 10 of 10 failures went to the wrong service.

Both came from having no way to say "not known". The graph now has a node for that at each end, and [the docs](../docs/reference/promql.md#the-service-graph) have the three rules that remain.

## A caller that was not seen

| Option | Why, or why not |
|---|---|
| At query time, subtract a service's calls from its requests | It needs no stored row, and would mend old windows. But a call to a span that serves nothing would hide a missing caller, true roots would count, and a filter by environment would read the largest table |
| Add the row where the joins count unjoined fragments | Flat fragments have no ends there, and the sum would be wrong until the first step of the joins |
| Count it with the model, and withdraw it at the join | Chosen. A consumer's call from its topic already worked so. It took one kind of row and one kind of correction, and no new file |

We first meant to count every request without a caller, as Tempo does with its node `user`. But a request that starts a trace is no call, and sums of failed calls would have gained every entry service's failures. So only a span with a missing parent counts.

The first version counted only the top span of a fragment. That misses a server under a middleware span whose own parent is late. The rule is now that of nesting: a request counts if all spans above it in its piece are internal to its service, and end in a missing parent.

A consumer whose producer is missing belongs to its topic, but Jaeger's dependencies and the default `edges` show no topics. It has both rows, and a mark by which an answer takes one.

Lists of cut calls that an earlier release wrote do not say what their spans have entered, so a join withdraws nothing for them. That needed no new version of the list.

## A callee that was not seen

| Option | Why, or why not |
|---|---|
| Keep the guess within one model and one row, with no memory | That is the gateway's case: `POST` to one address, and one of two services down |
| Give a call without a peer no edge | Its failures would vanish from the graph |
| What the span names, or `(callee not seen)` | Chosen |

What is lost: a service that clients reach by an IP address or another name no longer gets the calls that never arrived. They are on the edge to that address, so the caller's totals are right and nobody is blamed.
For 60 calls of which 20 time out and 20 never arrive, the graph has 40 of 60 failed on one edge if the client names the service, and otherwise 20 of 40 and 20 of 20 on two.

The center still remembers two facts for a day: which names are services, with their namespaces and environments, and which versions have consumer spans for a topic. Without the first, a callee that is down would become a host.
Without the second, either every empty poll is a message, or a service that has only `receive` spans has no edge from its topic.

We weighed dropping the version from the second, in place of the guess that a new version is like the others. An upgrade from consumer spans to `receive` spans would then lose the edge for a day. Counting a new version's polls until its first message is the smaller harm.

The two rules overlap where both spans exist and nothing ties them, as behind a proxy that makes a span id and sends no span. The call is then open at one end and has no caller at the other.
If the client names the service, its total has that call twice, though the calls that arrived still add up. To net the two would be a new guess, and would hide calls that never arrived behind a browser's requests.

## One call, several spans

With a node for calls that name nobody, every span that leads a call shows. So a span that names nothing is now part of any call above it, and a request directly under a call to a database or topic is its transport.
Before, a call to DynamoDB counted for the database and again for its host. A client with a method can therefore be part of a call above its fragment, which adds ends to the lists of cut calls.
See also [P5](bugs/P5-two-layers-of-server-spans.md), [P6](bugs/P6-batch-counts-twice.md) and [P7](bugs/P7-databases-of-one-name.md).

## Cost

One region's minute of the reference workload at 30,000 spans/s, with 12 regions (`go test ./internal/center/sums -run '^$' -bench Minute -rate 30000`). Three alternating runs of each build, on 8 cores of a busy machine:

| | Before | After |
|---|---|---|
| The sums file | 30.49 MB | 30.59 MB |
| Its lists of cut calls | 19.57 MB | 19.69 MB |
| CPU to make it | 10.9 to 11.8 s | 10.2 to 12.0 s |
| CPU for the whole graph | 87 to 137 ms | 79 to 143 ms |

These rules run at the center. What P5 and P7 cost an edge is in their files.

## How it is tested

`TestCallsAddUpToRequests` draws chains of requests and messages whose spans come late, in another region or never. After each delivery it compares every service's requests with its calls, in four forms of `edges`, in two PromQL metrics, in the UI and in Jaeger's dependencies.
With only the first rule built, Jaeger and PromQL still had up to half as many calls again as there were requests. That was the guess, giving the services the calls whose spans they had not yet delivered.
