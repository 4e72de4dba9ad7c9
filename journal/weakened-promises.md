# Promises that the manual had weakened

A model's reading of the manual at c298602d found 38 weakened promises (V1 to V38), 18 that said less than the brief (S1 to S18), and 26 disagreements (M1 to M26).
Most have a file in [bugs](bugs), under their own id or as another name of a bug. These are the rest.

| Rows | What became of them |
|---|---|
| V12, M17 | They are D16+ |
| V24 | It is L2 |
| M1, and the first half of S7 | They are V5. A sum over regions still goes on without one that has a gap, with a warning, since one cut link would otherwise blank every total |
| M2 | It is V3, of which W30 is left |
| S9 | Its parts are W6, Z1 and V13. Span links, and call trees across regions in the UI, were never built |
| M10 | A test now checks that the README lists every open bug of the journal |
| V20, V27, V30, V31, V33, V34, V38, S3, S4, S5, S15, M22, M25 | The reading itself judged each a true limit or a deliberate trade, and the manual states it |
| V37, S17, M20 | They are costs, untested scale and features that were not built, and no wrong answers |
