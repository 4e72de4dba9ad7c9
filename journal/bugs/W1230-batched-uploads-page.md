# W1230: a steady service whose spans are uploaded every few minutes gets a critical page

**Status:** open. No fix has been tried.

**Found by** a model-run tester of live counts, remote write and paging.

**Promise.** Steady traffic pages nobody (docs/reference/alerting.md: only "chance can still page").

**How it showed.** Plain use, no fault. A service has the same requests in every second, and its spans are sent every five or six windows, as by a device or a file shipper. Between two uploads it is paged: `less_traffic`, `critical`, "traffic went from 3.0 to 0.0 a second". The windows that the page is about fill with the next upload.

**Runs.** `batched_uploads_page`. Also once with default windows and an upload every 5 minutes, and once more with short ones. `--control` sends every second.

**Cause, by reading.** `Lateness.measure` (center/query/lateness.go) wants late spans in each of the last three models, and the models between two uploads have none. So those windows pass for whole and empty, and `stark` fires unconfirmed. The ledger already knows a lateness that keeps a schedule (`habit` in ledger/outages.go), but only for marks.

**Tests.** `alerts/batched_uploads_page` is expected to fail.
