# Code for old programs

Code stays only if it reads stored or acknowledged data, makes a resend across an upgrade count once, or serves the documented order of upgrading: all center nodes first, and then each region's edges.

## Deleted

`stop-waiting` gave up the voters that were missing from the file that it was given, if the group's voters had never changed. That served scripts from before `--remove`, and an old file could consent to a loss by accident.
The request has a new path. On the old one, a node of c298602d would read a request without a file's voters as giving up every absent one.

## Kept

| Code | Why it stays |
|---|---|
| A heartbeat without `DropKeys` | Regions of 732badbd and earlier send it to an upgraded center. Such a center hides none of their keys until they are upgraded, as it cannot know them. Their own release's center hid none either |
| `Bundle.Hashed` and `Following` | They say how to read stored bundles |
| An impossible `retain_sums` | No code is left: [A12](bugs/A12-history-cap-silent.md) made the setting hold |
| Load records of version 1 | They are stored files, and take no code of their own. `check` also leaves out rows for a present record that has no dimensions |
| An installation's id from its authority | It keeps other installations' data out of directories that earlier releases wrote |
| Authorities that may not sign lists | The first release stored them, and its installations could otherwise withdraw nothing |
| `span/record/old.go`, `edge/cut/old.go`, spool entries of version 1 | They read data that was acknowledged before an upgrade. The order of upgrading does not drain a region |
| `edge/shard/idless.go`, `edge/shard/profilekey.go`, narrow files in `edge/dedup` | They make a resend across an upgrade count once |
| The readers of old models and sums | They read stored history |
