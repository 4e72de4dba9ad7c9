# Packages that match their names, and the stable API

**The problem.** A review of 732badbd found the detector of changes in `center/webui`, where no script could reach it. Readers of old formats were spread over a dozen packages. The API was described only in prose, which nothing checked.

## The analysis

| Option | For | Against |
|---|---|---|
| Move only the detector | The new package has one job | Charts, tables and the detector share the code that knows what each region delivered. All that would have to be exported |
| **Move all that computes figures** | No type is exported but the server. `webui` keeps the pages and the waterfalls | `analysis` also holds the charts' figures |
| Give the stable API its own, smaller answers | The pages stay free to change | Two sets of types, which can disagree |

The stable routes return what the pages read, and share their caches. Only `compare/values` leaves out a chart. The cost is that the pages can no longer rename those fields.

## The description

`center/api/openapi.yaml` is source, and is not generated from the Go types. A generated description follows a breaking change without a word, and this one fails a test.
The tests compare it with the routes that are mounted, the parameters that each takes, what each role gets, and real answers. They forbid fields that it does not describe, though the published file allows them, so that clients accept later additions.
An optional field that no test's answer has is not checked.

## Old formats

`model/legacy` now has the two readers that stand alone, about 1,900 lines. The other 1,300 stay in files named `old*.go`. They are methods on private types, or share their package's decoder, and their packages call them. To move them would export those insides and make import cycles. `model/legacy/doc.go` lists them.

## Libraries that the review advised

None was taken. These are judgements from reading, and no alternative was built or timed.

| Advice | Why not |
|---|---|
| `jx` for `json-iterator` | PromQL's answers use Prometheus's own writers of numbers and histograms, which take a `jsoniter.Stream`. An export must equal `pdata`'s bytes, and uses the library only for floats and escapes. The module would stay in the build either way |
| `otter` for three caches | All three are already thin layers on `golang-lru`. Their callers count memory by the cache's weight, and need an eviction to have happened when `Add` returns |
| `semaphore` for channels | A waiter with a context can select on a channel too, and most do. Eleven sends do not, and one of those is the ledger's wait to decode a model |
| `goleak` | Tests in virtual time already fail on a leaked goroutine. Elsewhere its verdict depends on a short wait, so it could fail on a busy machine |
| `datadriven`, `gremlins` | No test is written as a script yet. Undoing past fixes served as the mutation check |

## Leftovers

No function was unreachable. Six outside the test packages are called only by tests, and stay because several packages' tests use them.
Outside tests and imports, three pairs of places shared six identical lines. The headers of Jaeger's, Tempo's and the stable API's answers are now set by one function.
