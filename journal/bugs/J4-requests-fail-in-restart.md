# J4: some requests fail in a rolling restart, or beside idle connections

**Status:** fixed.

**Found by** a model's reading of this journal ([intake-admission](../intake-admission.md)), and a later test.

**How it showed.** One run in four of a rolling restart had 69 resets. With 1,024 descriptors and 2,048 idle connections, a healthy sender lost one request of 60. None of these was acknowledged.
A node that waited to join gave no retry hint.

| Cause | Fix |
|---|---|
| A stopping edge closed its port on the connections that waited to be accepted | It accepts until none has come for 0.1 s, for up to a second |
| It closed an HTTP connection that it had just accepted, without reading its request | The first request is awaited |
| At the limit, the connection that was silent for longest made way. A flood of new ones made that a sender's, between two requests | Those that have carried no request go first |
| `node/waiting.go` set no `Retry-After` | It does |

A waiting edge also answered OTLP in plain text, which senders cannot decode. Intake now writes that answer, so it is a `Status` in the request's encoding, or Connect's error for a push
(`TestAnEdgeThatIsNotServingRefusesInEachProtocol` and `TestANodeThatWaitsToJoinLetsItsRoleAnswerSenders`).

**Cost.** A stop takes 0.1 s to 1 s longer, and up to 2 s more if an HTTP client has connected and sends nothing.

**Wrong at first.** We went by whether a connection had sent a byte, so a flood of handshakes still crowded out a sender. The listener cannot tell a handshake from a request, so each server now tells it.
The test that we had left for this gave the sender and the crowd the same byte, and no fix could have passed it. Its replacement runs the three real servers.

**Not shown.** The first two causes were found by reading, and shown by a test. We did not show that they explain all 69 resets. A sender that connects after the port has closed is refused.

**Tests.** `TestSendersThatHaveConnectedByTheStopGetTheirAnswers` in `internal/edge/intake/http1`. In `internal/node`, `TestConnectionsWithoutARequestCrowdOutNoSender`, which failed before, and `TestANodeThatWaitsToJoinSaysWhenToRetry`.
