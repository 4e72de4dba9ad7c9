# Q130: a deploy is blamed for an outage of the same window

**Status:** open.

**Found by** a model's test of the overview, on real processes.

**How it shows.** A deploy that reaches every request in the window in which an outage begins is named as its cause. A new region that fails from its first request is shown as all regions together.

**What was tried.** Deploys in the windows before and after no longer are blamed ([Q120](Q120-harmless-deploy-is-blamed.md)). Nothing was tried for these two cases.

**Tests.** None yet that is expected to fail.
