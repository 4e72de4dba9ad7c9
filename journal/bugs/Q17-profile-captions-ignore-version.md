# Q17: Profile's captions ignore the chosen version

**Status:** fixed.

**Found by** a model's reading of the code and the documents.

**How it showed.** "Shares of the whole service's time" stands over one version's shares.

**Cause.** The captions were fixed texts.

**Fix.** They name the version.

**Tests.** `TestPagesSayWhatTheirFiguresAreOf` in `test`, in a browser.
