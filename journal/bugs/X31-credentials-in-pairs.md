# X31: a credential survives in a structured list of headers, or in a long element of XML

**Status:** open. It is what the fix of [X30](X30-credentials-under-structures.md) left.

**Found by** a second independent test of senders and clients, run by a model, and by the model that fixed X30.

**How it shows.** An attribute that is an OTLP map such as `{name: "X-Api-Key", value: "…"}` keeps its value. So does an element such as `<credentials>` whose children take over 1,024 bytes, unless they have such names themselves.

**Cause.** Intake judges each entry of a map alone. The search for an element's end is bounded, so that the scanner's time stays linear.

**Tests.** `TestACredentialIsBlankedBesideItsName` in `internal/span/record`.
