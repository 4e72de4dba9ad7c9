# Naming a bad deploy, and comparing a value with the others

## The problem

An on-call trial of the UI rolled a version that failed 30% of its requests out to a whole service. The summary said "No value stands out".
It said the same of a value on 95% of the requests that failed all of them, and of a quiet service's tenant that failed 42 of 42.
A value was compared with all spans of its operations, its own among them, and had to fail 1.1 times as often as those. A value on over 91% of the spans cannot do that.
Where a value was named, its "usual" rate held its own failures: 38.4% against 13%, where the others failed 0.21%.

## Against the other spans

Each operation in each model is one set, and `contrast` in `model/values/failing.go` adds the sets up as the Mantel-Haenszel test does. The evidence is still Bennett's bound.
Its variance now has the factor for sampling without replacement, which is what lets 350 passing spans speak against 7,243 failing ones.

That bound is loose when a model has five spans. I tried three things for the quiet service, which has about 5 requests a window in each of two regions:

| Test | Of 100 draws, the card names no tenant in |
|---|---|
| Bennett's bound within models, and a likelihood ratio between quiet models that counts the other spans too | 9 |
| Also an exact hypergeometric test within quiet models, against odds 20 times the others', with at most 4 nats from one model | 6 of the same draws, and 0 of 100 others |
| One likelihood ratio of the pooled table | Not built. One request that fails ten spans would give it 30 nats, and the card names a value from 25 |

In five of those six the service's change was itself split or ended by chance ([Q30](bugs/Q30-chance-misjudges-quiet-services.md)), so the page compared one region or a few windows.

## Against the time before

After a rollout no other version is left to compare with. There were three options.

- **Compare models with one another.** Then `cloud.region` explains every regional incident, and a batch job's tenant of the hour explains every outage. Not built.
- **Let the table of suspects hold values on most requests,** so that a change could name them. Health checks that never fail would then make `http.scheme=https` the cause of any outage, on the overview. Not built. Such a value is named only on its service's page, beside its figures.
- **Compare a value that is new with the baseline.** This is built twice, since the two sources know different things. The models know every key, but only for 48 hours, and have durations only for values that were slow beside others.
  The sums know only `service.version`, but with durations, for every window, and cheaply enough for the overview. So `deploys.go` judges versions from the sums, and `isNew` any other key from the models. If a version is new, it stands for the pods and hosts that came with it.

A new value is cleared if it ran well at first, or if the older ones fail too. Those two rules keep a harmless deploy from being blamed for an outage a few minutes before or after it.
An outage that begins in the very window of an instant deploy is blamed on the deploy. Nothing in the spans tells the two apart.
The two rules had gaps for a deploy one window before or after an outage, and for one in a single region ([Q120](bugs/Q120-harmless-deploy-is-blamed.md)).

**Wrong at first.**

- "Ran well" first meant that half of the rise lay between a version's early requests and its later ones. In one draw of 60, its first 49 requests failed 10% by chance, against 30% later. That same chance had dated the change a window late, so those requests lay before it. It now takes three quarters.
- A history kept a window's versions only if it had several. So a version that had replaced the last old pod seemed to have been removed, and a slow rollout's incident "ended" just as it reached everyone.
- A canary that had been bad all along counted as `standing` when it was rolled out, since its own error rate had not changed.

## Windows without a model

A value's series is read from the models. Once the first had expired, the value seemed to be born at the edge of retention, and the incident's start moved with that edge.
The sums have the value's counts in each window in which it was a suspect. In the others it is taken to have failed as its service did. If the sums name it in only some windows of its trouble, the start is given as "by".
Those counts are of whole services and are not weighted. So on a page with a filter, or for sampled spans, the series begins with the oldest model, and only the service's own figures can date the change.

## A share's noise in a young history

The noise of a series was taken from its usual windows alone, and the size of a burst from how much its traffic varies. With four usual windows the first is poorly known, and traffic varies for other reasons too.
A share is now also judged by its dispersion within the usual windows and the run together. These are steps from 10% to 30% at 100 requests a window, with traffic that varies by a fifth, in 1,000 draws each:

| Usual windows, and windows of trouble | Missed before | Missed now | With a bar one standard error higher |
|---|---|---|---|
| 4 and 6 | 59% | 16% | 18% |
| 4 and 10 | 47% | 1.1% | 5.7% |
| 6 and 6 | 12% | 2.1% | 4.8% |
| 10 and 4 | 24% | 3.6% | 3.6% |
| 20 and 4 | 20% | 1.8% | 1.8% |

The price is paid by services whose requests fail in bursts. These are false alarms in 10,000 steady series of 24 windows:

| Requests a window, and how they fail | Before | Now | With the higher bar |
|---|---|---|---|
| 100, each by itself, 10% | 0 | 0 | 0 |
| 300, in bursts of 5, 10% | 53 | 90 | 67 |
| 1,000, in bursts of 20, 2% | 134 | 184 | 167 |
| 1,000, 5%, with a rate that varies by 30% between windows | 159 | 160 | 153 |

The reference workload, with 600 services for 16 minutes, lists no service before or after (`-bench Alarms -rate 6000 -services 600 -minutes 16`).

## The drawn incidents

`TestADrawnIncidentHasItsCauseAndItsStart` draws 21 services in two regions: five kinds of bad deploy, a harmless one, outages near a deploy, values on 5% to 95% of the requests, callees in another region, and steady traffic.
It checks the overview, each service's page and its card. It does so again after the models of every start have expired, and then cuts every link.

In 100 draws that no tuning had seen (`-truth.first 9000 -truth.seeds 100`), 2,099 of 2,100 services were judged right. The other was the quiet service, whose trouble was said to be over.
Another 100 draws had 6 wrong, all of that service, so its rate is about 3 in 100. No steady service and no harmless deploy was listed or blamed in any.

## Cost

The overview reads two more sums for each change that it works out, and more if a version is new. With 100 services failing in 12 regions, its first answer took 5.8 and 6.0 s of CPU, against 4.7 s twice at 1672ed94.
The next answer took 3.7 and 3.5 s, against 2.9 and 3.3 s (`-bench OverviewInAnOutage/100`, in turns, on a busy machine). That also counts the other changes since that release.
