# W1117: a selector of profiles by the sender's own label `region` matches nothing, or everything

**Status:** open. No fix has been tried.

**Found by** a model-run tester who built inputs from public reports, on 0ab53f81.

**How bad.** Wrong answer. The manual makes any label that was not kept an error, and this one gets past that by its name.

**Input.** Two processes send 1 s with `region=us-east` and 2 s with `region=eu-north` to the region r1. Pyroscope's own examples set that label.

**Expected.** 1 s for `region="us-east"` and 2 s for `!=`, or an error that names the regions.

**Got.** An empty 200, and 3 s. Neither has a warning.

**Cause.** `server.selector` in `pyroscope/selector.go` takes any value of `region`, also one that names no region.

**The kind.** A name of ours hides the same name of the sender's.

**Tests.** `public/profile_region_label_matches_nothing` is expected to fail.
