# Paging for the changes that the center detects

## The problem

The overview lists a service in trouble with its start and cause, but only to someone who is looking. Posting that list to Alertmanager as it is would page again and again. It is judged afresh at each delivery, so a change's start, regions, measures and cause all move, and Alertmanager takes any new set of labels for a new alert.

In the demo's incident, which has three causes, the overview listed three services within five windows, and five more of their callers over the next two minutes, one of them for a single window.

## One page

Labels that are computed from the change alone were ruled out by that record: `fleet-index` was first listed for its p50 and then for errors too, and `route-monitor` first had no region and then two.
So the sender keeps a list of incidents in etcd, matches each verdict against it, and fixes the labels when one fires. It reads the verdicts through the stable API, in its own process, so an alert cannot disagree with a page.

| First guess | What showed it wrong | Now |
|---|---|---|
| Another region, over five windows later, is another incident | A failure that reached a second region after six paged twice. A rollout would page once for each region | The same kind of trouble joins for 30 windows |
| A service that was once blamed on another stays its victim | In 1 of 12 draws of the demo, `fleet-index` was first blamed on `route-monitor`, and its own slow zone never paged | It stays one for five windows, and only for the same kinds of trouble |

With both, 24 of 24 draws gave exactly three pages, each with its planted cause (`go test ./internal/center/notify/alerts -run Demos -draws 24 -incident-minutes 24`).

## No page for steady traffic

Each hour below is another topology of the small workload, in two regions at 420 spans/s each, judged after every delivery (`-run Steady -draws 48 -steady-rate 420`). Every hour is a center's first, so its baselines are short.

| A change fires | Hours | Hours with a page |
|---|---|---|
| Whenever it is listed | 48 | 6 |
| When it has stayed listed for three more windows | 16 | 1 |
| When a later window shows it by itself, against the same baseline | 24 | 1 |
| The same, but one percentile alone needs three such windows | 48 | 1 |

The first row is counted from the listings of the last run. Staying listed is weak evidence, since a change ends only after five usual windows. Windows that came after the listing had no part in choosing it, so they are a fair test.
The page of the second and third rows was one service, whose p75 lay between two modes and leapt for three minutes. The last rule was made for it, so only the 24 new hours test that rule.

With 2,100 services at 2,500 spans/s a region, two hours listed nine services and paged for none.

**One page is left**, in hour 42. A service's error rate was 1.2% in its baseline and 2.9% afterwards, and the overview listed it for 29 windows. The likely reason is a short baseline that was low by chance; that was not confirmed. A change that stays listed for ten windows fires without confirmation, so that a quiet service or a failing query cannot keep a real one silent. Raising that limit past this one case would only fit the sample.

A service that fails a tenth more of its requests, or stops, fires at once. No steady hour had one. Anything slighter waits at least a window.

## Ending

An alert is resolved only on delivered windows, never because a region is silent. It is posted with an end an hour away, where Prometheus uses four minutes, so that a restart of the whole center does not resolve it and page again.
