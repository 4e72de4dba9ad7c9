# G4: filters by an attribute that the spans have found none

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** `rpc.grpc.status_code=14`, `server.address` on database clients and servers, and `exception.type` beside `error.type` each found 0 of 30 spans, with 200. So did Jaeger's search for a destination beside a template.

**Cause.** Every attribute that can feed a dimension was taken for another name of it, with its value unchanged. A search also ruled a tag out by its row's value, which may have come from another attribute.

**Fix.** `span.DimensionOf` knows only true renames, and `AsDimension` translates RPC codes. The four stand-ins are ordinary attributes: searches judge them by the model's counts, and filters on sums refuse them unless the operator has added them as dimensions.

**Cost.** Queries by `server.address` or `exception.type` must name `peer.service` or `error.type`.

**Considered, or wrong at first.** Answering for client rows alone would still be wrong, as sums do not say which attribute a peer came from.

**Tests.** `TestAFilterByAnAttributeIsRightOrRefused` in `internal/center`; the case `answers/old_names`.
