# D78: under a quota, a new connection from a busy host gets nothing

**Status:** open.

**Found by** a flood drill, run by a model.

**How it shows.** Three old connections had 2,000 requests each in a minute, and a new one none.

**Likely cause.** An unknown connection is judged by all its host's bytes, and becomes known only once it is admitted.

**Tests.** `TestANewConnectionGetsAsMuchAsTheOthersOfItsHost` in `internal/edge`.
