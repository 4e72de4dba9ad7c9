# N7: a page of another site can use nodes on loopback

**Status:** fixed.

**Found by** a model's review of the known bugs.

**How it showed.** A center of `demo` answered a query whose `Host` was another site's name, and an edge stored a form that was posted with another site's `Origin`. So any page that was open on the machine could read traces or add data.

**Cause.** A node with no token trusted every connection from its own machine, and a browser makes such connections for any page.

**Fix.** `access.LocalOnly` wraps the whole HTTP port of a node that has neither TLS nor a token, and the control port of `link`. It answers 403 in three cases:

| The request has | Which stops |
|---|---|
| A `Host` that is a name other than `localhost` or one of `shared_names` | A site that points its own name at loopback, and then reads the answers |
| An `Origin` that is neither local nor the node itself | Forms and scripts of other sites |
| No `Origin`, and the browser's mark `cross-site` on anything but a page | Images and frames that start costly queries |

| Option | Verdict |
|---|---|
| Go's `http.CrossOriginProtection` | It passes every GET and never looks at `Host`, so it would leave the traces readable |
| Check every node | A node with a token is safe already, and is often behind a proxy that has another name |
| Give `demo` a token | Every `curl` and SDK in the guides would need it |

The gRPC port needs nothing, as browsers speak HTTP/2 only over TLS.

**Cost.** Three header look-ups for each request, on loopback nodes only. A client that reaches such a node by another name needs that name in `shared_names`.

**Tests.** `TestAPageOfAnotherSiteCannotUseAPortOnLoopback` in `internal/node/access`; `TestANodeThatAsksForNothingRefusesOtherSites` in `internal/node`. No real browser was tried.
