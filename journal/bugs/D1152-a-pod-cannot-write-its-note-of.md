# D1152: a pod cannot write its note of the voters

**Status:** open. No fix has been tried.

**Found by** a model that read the code for faults of design, on 0ab53f81.

The note goes beside the configuration, which is a read-only ConfigMap. The node only warns.
After a change of voters, three pods with empty volumes can begin a new group while the others are down.

**Tests.** `TestAPodCanWriteItsNoteOfTheVoters` in `test/chart` is expected to fail. It loads the rendered configuration and finds the volume that would hold the note. No pod is run.
