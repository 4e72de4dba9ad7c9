# K1136: the guide's Go recipe gave no flame graph for each endpoint

**Status:** fixed.

**Found by** a model-run tester who followed the guide as a new user, on 0ab53f81.

**How it showed.** With `otelhttp` around a `ServeMux`, all samples were labelled `POST`, and the page of an endpoint said that no sample names it.

**Cause.** `otelpyroscope` takes the name that a span has at its start. Around a whole mux, `otelhttp` learns the route only after the handler has run.

**Fix.** The guide says to wrap each route's handler. The mux has then matched the route before the span starts.

**Tests.** None in the repository, which does not depend on `otelhttp`. Both forms were run once by hand with its version 0.72. The label was `POST` around the mux, and `POST /checkout` around the handler.
