# J6: `export --endpoint` stops at a receiver's warning

**Status:** fixed.

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** A receiver took every span and added a message, as OTLP allows. The command failed "after 0 spans", when 512 of 2,000 had been taken.

**Cause.** OpenTelemetry's client returns any partial success as an error.

**Fix.** One that rejects no span is a warning, and the first is printed. The error's type is private to the library, so its text is matched. The test would show a change of that text.

**Tests.** `TestAReceiversWarningStopsNothingButARejectionDoes`.
