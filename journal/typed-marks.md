# One kind of mark

## The problem

A mark was a run of windows with a sentence. Code decided by comparing those sentences, and in one place cut one apart to build another. Each answer also gathered its own marks, so many bugs of group G were one bug: one interface forgot one cause.
While moving the answers to one function we found two more of that kind. Call trees and the comparison of attribute values had no mark for a service that a model had folded away.

## The design

Package `center/mark` has the one record: a region, a run of windows, a state, and a reason. A reason is a code, perhaps another region, and a detail that is only shown.
`selection.marks` in package `query` takes what an answer depends on (models, trees, calls, names), and returns the marks that touch it. An answer adds only what it finds in the rows that it reads, such as a filter that cannot judge them.

| Option | Verdict |
|---|---|
| Write every mark when its window is applied, as the review proposed | No. Marks reach back a day, and some are withdrawn, as when an edge returns with unread data. They are worked out from the ledger, and written down only when a window's record leaves it |
| Mark a whole service for any loss, and delete the further queries of `lostkeys.go` | No. Tests require that true answers beside a loss have no mark |
| Numbers for codes | No. Codes are stored and shown, so they are words |
| Leave the sentence out of JSON | No. Programs read `reason`, so it stays, and `code` is beside it |

732badbd stored one kind of mark as a sentence, that of calls which were never joined. Reading such a record turns the sentence into its code.

## What is still text

- An edge's notes cross the link as sentences. They become the `detail` of the code `noted`, but for two fixed ones that have codes.
- `/windows` lists a window's reasons as sentences, as it always did.
- What a search of regenerated traces cannot know, and PromQL's notes about its own evaluation, are not about windows, and are still sentences.
- Bad clocks are a typed record of their own, since they name a service.
