# W93: one rare edge has more calls than `check` allows

**Status:** open. Release c298602d passed the same benchmark three times of three.

**Found by** the benchmark that measured what the fixes cost, run by a model.

**How it shows.** In two runs of three, with no fault, `check` failed one of about 37,000 edges. It had 60 and 54 calls, where at most 48 were sent. All other checks passed.

**Likely cause.** It has not been traced. The pairing of calls across silent proxies (W30, W84) and the naming of callees as they are read (W48) are the latest changes to such counts.

**Tests.** None in CI. `go run ./bench --binary tracefold --variant reference --seed 1 --windows 1 --rate 100000` shows it.
