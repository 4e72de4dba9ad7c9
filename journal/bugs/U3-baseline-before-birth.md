# U3: a new service's baseline had time before it existed

**Status:** fixed.

**How it showed.** A service started in a running region and slowed 100 s later. Six minutes on, its page said "No clear change". Against a baseline, its steady traffic read as doubled.

**Cause.** Only a *region's* first windows were all read. A service's 20 usual windows had become two samples, and a change needs three. And a baseline began where the history or the page's range did.

**Fix.** A history finds a new subject's first window by halving the gap before it, and reads the next 12. Every baseline, also one that the operator chose, is cut to the time after the service's first window (`withinLife`).
A service counts as new in a region if it had no spans there in the day before.

**Cost.** A history reads at most 48 more windows, for the youngest services first. So if many services began on one day, the overview may miss what a service's own page finds.

**Tests.** `TestABaselineLiesWithinItsServicesLife`. On 732badbd, each fails.
