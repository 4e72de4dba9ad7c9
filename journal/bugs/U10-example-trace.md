# U10: the example trace did not show the change

**Status:** fixed.

**How it showed.** A third of an operation's requests failed. "A real trace" was a slow one of another operation, with no error.

**Cause.** With no attribute value to search by, the card took the longest of five traces.

**Fix.** It searches the operation that was hit hardest for a span that failed, was turned away, or is as slow as the changed percentile. It tries that with the leading value first. If the center holds no such trace, it says so.

**Tests.** `TestTheExampleTraceShowsTheChange`, in a browser. On 732badbd, each fails.
