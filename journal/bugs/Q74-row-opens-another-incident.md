# Q74: a row of the overview opened another incident

**Status:** fixed.

**Found by** an independent test of the pages in a browser, run by a model.

**How it showed.** With about 50 changes in a fixed range, a row past the 24th opened another region's incident, or a page that said "No clear change".

**Cause.** A link named its change only by the start, and a service's first row named none. Regions were added only if another row had the same start, but the overview does not list all of a service's changes. Rows past the 24th were also dated from a sample. In 200 windows of random incidents, such a start was up to 21 windows late, and so nearer to another region's.

**Fix.** Every row links with its start and its regions, and the center chooses among the changes that share one of those. Links within the service keep both. Rows whose windows were only sampled are now dated as their own page dates them.

**Wrong at first.** The first experiment, with 20 windows and one incident in each region, opened the right incident from all 225 rows. It took two incidents in each region to show the fault.

**Considered.** Filtering the page by the row's regions needs no change in the center, but hides the healthy regions from the charts, and the filter follows the operator to other services.

**What is left.** "No clear change" was not reproduced. By reading, it was a sampled row that its own page found to be chance, which the last part of the fix removes.

**Tests.** `TestARowOfTheOverviewOpensItsOwnIncident` in `test` failed before.
