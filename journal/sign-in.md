# Sign-in and roles

## The problem

Fifty operators shared one token. Its holder could recall any raw trace from any region, and no log said who had.

## Where the role is checked

| Option | Why it lost or won |
|---|---|
| A list of forbidden routes | Eighteen forms of request in five APIs give real spans or their ids, and five of those mix them with other data. Tempo's routes were being added at the same time. A list would miss the next one |
| **In the archive, from the request's context** | Every real span is read through five of its methods. A context without a user is refused, so a route that loses its context fails closed. The same call writes the log line |

Routes that mix real and regenerated data handle the refusal, and leave the real part out. One that forgets to do so answers 403.

## Sessions

| Option | Why it lost or won |
|---|---|
| The ID token as the cookie | It passes 4 kB for a user in many groups, and some providers let it last five minutes, which would end a live page |
| Sessions in etcd | They could be ended one by one. But signing in would need a quorum, and operators are most needed when the center is unwell |
| **A signed cookie** | No state, and valid on every node. Its key is made from the client's secret, which the nodes share already. It holds the groups and not the role, so a changed list applies to open sessions |

The cost is that removing a user at the provider takes up to eight hours. Only the last option was built.

## Knowing the proxy

A list of addresses is the usual way. Behind a load balancer, or in Kubernetes, many clients share the proxy's source address, and pods change theirs. So the proxy has a token.
