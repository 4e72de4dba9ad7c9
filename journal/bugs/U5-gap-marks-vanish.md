# U5: a page dropped the marks of a gap that it still had

**Status:** fixed.

**How it showed.** A link was cut for 40 s and then healed. By value, Attributes and Traces do not refresh, but their warning went, and they said "complete".

**Cause.** Pending windows count as a gap only if their region is late. The windows were those of the page's answer, and the lateness was that of the latest poll.

**Fix.** The answer about windows has the regions' state at that same moment, and the page uses no other. A region also counts as late if it is over a window and 20 s behind the newest, as it is just after its link has healed.

**Tests.** `TestAPageKeepsItsGapsUntilItIsReadAgain`, in a browser. On 732badbd, each fails.
