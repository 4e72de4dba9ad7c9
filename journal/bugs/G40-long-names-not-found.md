# G40: a filter by a long name, as it was sent, found nothing

**Status:** fixed. It was left by the fix of [G30](G30-long-keys-not-found.md).

**Found by** an independent test of the clients and their answers, run by a model.

**How it showed.** 20 spans had a name of 1,508 bytes and a route of 602, and 20 a service of 300. A Jaeger search by the name that a real trace showed found nothing, with no warning. `operations`, `export` and PromQL were empty too.

**Cause.** Intake shortens those, and the filters compared them as they were sent. Profiles cut a long service or version without the digest, so it had another name there than in spans, and two could merge.

**Fix.** The API, the UI and Jaeger read their parameters through `query.ParseForm`, which shortens names as intake does. In PromQL, `=` and `!=` take either form. Profiles use the function that spans do.

**Left.** A pattern in PromQL is matched with the short form, which is the label's value. Profiles stored earlier keep the name that they were cut to.

**Tests.** `TestAFilterFindsALongNameAsItWasSent` in `internal/center` and `TestALongServiceAndVersionAreNamedAsInSpans` in `internal/model/stacks`, which failed before.
