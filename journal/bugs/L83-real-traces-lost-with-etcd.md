# L83: a center that lost etcd's data lost its real traces

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model, as a lead.

**How it showed.** In a simulation, none of 27 stored traces was left, though every disk had its files.

**Cause.** Only etcd said what a file of real traces is, and the store deletes a nameless file that has no label.

**Fix.** Each file has its entry for a label. A nameless one from another epoch is named again, and takes its place by time, so the oldest still expire first. One from the present epoch was deleted or never named, and goes.

**Cost.** A copy of the entry in each file. A recovered exemplar says that other regions may not have been searched, since that was recorded by etcd's revisions. Files of earlier releases have no label.

**Tests.** `TestRealTracesOutliveTheLossOfEtcdsData` in `internal/span/exact`.
