# D1386: a flame graph of all services passes its time limit

**Status:** open.

**Found by** the model that measured [Grafana's APIs](../grafana-apis.md).

**How it shows.** With 2,100 services in about 30 models, one flame graph of all passed the limit of 30 s. That was not measured again.

**Cause.** It needs a merged tree for each window, which no file has.

**Tests.** None. It takes a large fleet, and its verdict would depend on the speed of the machine.
