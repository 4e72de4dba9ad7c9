# U12: a change's start depended on the range

**Status:** fixed.

**How it showed.** In the demo, after 27 minutes, all three causes were dated 160 s late. A range that ended just after the start had "No clear change".

**Cause.** A change was dated from the windows that were sampled for the range. Those thin out with age, and ended with the range.

**Fix.** A history reaches 60 windows past its range, and only finds changes. Each is then judged again from all the windows around its own start, until that start stays put. Its end is dated likewise. See [ui-onsets](../ui-onsets.md).

**Tests.** `TestAChangeBeginsAtOneTimeInEveryRange`. On 732badbd, each fails.
