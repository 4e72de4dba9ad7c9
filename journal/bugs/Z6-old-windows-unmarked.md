# Z6: earlier releases' windows keep their errors, with no warning

**Status:** open. It was also reported as V14.

**Found by** a model's reading of the code and the documents.

**How it shows.** They can have invented calls (N8), trees that never were (F9), mixed tenants (H2), mixed samples (H20), missing calls (G27, G37) and searches that deny a pod (W26).

**Likely cause.** No answer says which release made a window.

**Tests.** Expected to fail: `ledger/old_window_keeps_its_error` in `test/cases`, where 0 of 100 failed calls show.
