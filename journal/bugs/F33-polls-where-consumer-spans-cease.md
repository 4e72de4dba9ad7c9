# F33: polls do not count in the window in which consumer spans cease

**Status:** fixed.

**Found by** a model's reading of the code.

**How it shows.** A service received 30 messages in a minute, and made consumer spans for 20. That minute had 20 calls.

**Likely cause.** Each model is judged as it is applied, when the other ten may still be in progress.

**Fix.** That of [F32](F32-dropped-consumer-spans.md).

**Tests.** `TestPollsCountFromTheMomentThatConsumerSpansCease` in `internal/center`.
