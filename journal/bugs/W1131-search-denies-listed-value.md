# W1131: searches deny values that the menus offer and the graphs count

**Status:** open. No fix has been tried.

**Found by** a model that deployed the system by its guide, and spent a day on call, on 0ab53f81.

**How bad.** Wrong answer, in plain use. It takes a server with no `http.route`, an exception with no `error.type`, or a client with no `peer.service`.

**How it showed.** Tempo's menu offered `span.error.type = "ValueError"`, and a graph counted 13 spans. The same filter as a search gave 200, no traces and no warning. The UI's Traces tab listed 20 real traces of a route, and its link "Search every span" said "No span matches". The API calls that search `complete`.

**Promise.** `traceql.md` mentions the difference, but no answer does.

**Cause.** `addCounted` in `center/grafana/tempo/tags.go` and the sums use derived dimensions. Searches compare only the attributes that were sent. The link in `ui/src/pages/traces.tsx` passes the key on as an attribute.

**Tests.** `newcomer/search_denies_listed_value` is expected to fail.
