# P40: TraceQL's search showed a part of a trace as if it were whole

**Status:** fixed.

**Found by** a record of what was sent, held against searches while a region was cut off.

**How it showed.** A trace with 12 of its 15 spans in that region was listed with another root and a shorter duration, and no warning.

**Cause.** The archive notes on each trace why it may lack spans. Tempo's search kept only the notes of the search as a whole. Each listed trace now has its own.

**Tests.** `TestAFoundTraceSaysWhatItMayLack` in `internal/center/grafana/tempo`.
