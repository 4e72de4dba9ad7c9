# X31: a credential survives in a structured list of headers, or in a long element of XML

**Status:** fixed. It is what the fix of [X30](X30-credentials-under-structures.md) left.

**Found by** a second independent test of senders and clients, run by a model, and by the model that fixed X30.

**How it shows.** An attribute that is an OTLP map such as `{name: "X-Api-Key", value: "…"}` keeps its value. So does an element such as `<credentials>` whose children take over 1,024 bytes, unless they have such names themselves.

**Cause.** Intake judged each entry of a map alone. The search for an element's end was bounded, so that the scanner's time stays linear.

**Fix.** A map is first read for an entry `name`, `key` or `header` that names a credential, and its `value` is then one. Stored maps are read by the same rule. The searches for elements' ends share an allowance of four times the text's length.

**Cost.** A map's entries are read twice, the first time that it is seen. That was not measured.

**Tests.** `TestACredentialIsBlankedBesideItsName` in `internal/span/record` and `TestALongElementLosesItsChildren` in `internal/span/redact` failed before.
