# W1114: `rootName != "x"` leaves out traces whose root was never sent, and does not say so

**Status:** open. No fix has been tried.

**Found by** a model-run tester who built inputs from public reports, on 0ab53f81.

**How bad.** Wrong answer. By the manual, the answer says that such traces were left out.

**Input.** 8 messages whose context comes from a system that sends no spans, 4 jobs and 5 health checks. The query rules out the health checks by their root, with `!=` or `!~`.

**Expected.** 12 traces, as in Tempo, or 4 and the warning.

**Got.** 4, with no warning. `!(rootName = "x")` does warn. `rootName = ""`, by which Tempo's users find such traces, gives an empty 200.

**Cause.** `findReal` in `tempo/real.go` asks the regions only for traces that have a root which passes. The others never reach `offer`, which writes the note.

**The kind.** A filter that is pushed down to the regions removes the cases that the center would have warned of.

**Tests.** `public/root_filter_drops_rootless` is expected to fail.
