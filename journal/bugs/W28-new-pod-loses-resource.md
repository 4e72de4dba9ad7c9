# W28: a new pod loses its resource once the dictionary is full

**Status:** open.

**Found by** an independent test of senders and clients, run by a model.

**How it shows.** After tens of thousands of recurring attribute values, a new pod's resource is cut at 1 KiB. Its window is flagged, but a search for that pod says that there is none.
After 25,000 recurring user ids, 50 spans of a new pod lacked their pod, node and zone.

**Likely cause.** `define` in `span/record` lets spans' values take the room that is meant for resources. `values.Search` ignores `Resource.Short`.

**Tests.** `readers/new_pod_loses_resource` in `test/cases`.
